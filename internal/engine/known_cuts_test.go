//go:build known

package engine_test

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestKnownACutShortensSomeTransfers(t *testing.T) {
	runStories(t, "testdata/known.c", "filter")
}

func TestKnownSomeOrdinaryStatesAreNotSaved(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"table", "stranger"} {
		t.Run(story, func(t *testing.T) { enginetest.RunC(t, "testdata/known.c", story) })
	}
}

func TestKnownProcessorLimitStartsAfresh(t *testing.T) {
	a := enginetest.New(t)
	out := a.StartC("testdata/known.c", "limit")
	out.Expect("ready\n")
	a.Move()
	a.Detach() // As when its worker restarts.
	a.Attach()
	out.Send("\n")
	if code := out.Wait(); code != 128+int(unix.SIGKILL) {
		t.Errorf("it has outlived its limit, and ended with code %d", code)
	}
}

// The shortest of three pauses counts, so that a busy host alone does not show it.
func TestKnownACrowdIsPausedForLong(t *testing.T) {
	for name, command := range map[string][]string{
		"threads": {"crowd.c", "1", "2000", "fidget"},
		"sockets": {"known.c", "sockets"},
	} {
		t.Run(name, func(t *testing.T) {
			a := enginetest.New(t)
			a.StartC("testdata/"+command[0], command[1:]...).Expect("ready\n")
			if pause := min(a.Cut().Pause, a.Cut().Pause, a.Cut().Pause); pause > 100*time.Millisecond {
				t.Errorf("it is paused for %v", pause)
			}
		})
	}
}

// The watchdog mends only waits without a timeout.
func TestKnownAFenceFailsAWait(t *testing.T) {
	a := enginetest.New(t)
	out := a.StartC("tracee/testdata/fragile.c", "timed")
	out.Expect("intact\n")
	freeze := a.Sandbox.Cgroup().UnifiedPath() + "/cgroup.freeze"
	must(t, os.WriteFile(freeze, []byte("1"), 0))
	for frozen := false; !frozen; time.Sleep(time.Millisecond) {
		var err error
		frozen, err = a.Sandbox.Cgroup().Frozen()
		must(t, err)
	}
	time.Sleep(100 * time.Millisecond)
	must(t, os.WriteFile(freeze, []byte("0"), 0))
	out.Send("\n")
	out.ExpectCount("intact\n", 2)
}
