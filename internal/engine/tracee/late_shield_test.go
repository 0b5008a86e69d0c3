package tracee_test

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestNoShieldIsRaisedOnceAPauseHasOutlastedASleep(t *testing.T) {
	if !tracee.CanLeaveSleepers() {
		t.Skip("this host does not show which calls its threads sleep in")
	}
	a := enginetest.New(t)
	a.Start("python3", "-uc", `import threading, time
def doze():
    while True: time.sleep(1)
for _ in range(64): threading.Thread(target=doze).start()
print("ready")`).Expect("ready")
	options := patient
	options.Daring, options.Filters = tracee.LeaveAll, math.MaxInt
	for range 100 {
		g, err := tracee.Stop(t.Context(), a.Sandbox.Pid(), options)
		must(t, err)
		left := slices.ContainsFunc(g.Procs[1].Threads, (*tracee.Thread).WillWake)
		if left {
			time.Sleep(time.Second)
			if err := g.Procs[0].Shield(func(int) error { return nil }); !errors.Is(err, obstacle.Exposed) {
				t.Errorf("a shield beside threads that have woken gives %v", err)
			}
		}
		if _, _ = g.Release(); left { // It may tell of them.
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
	t.Error("no stop has left a sleeper alone")
}
