package engine_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/kernel"
)

func needKernel(t *testing.T) {
	t.Helper()
	if err := kernel.Load(); err != nil {
		t.Skip(err)
	}
}

// settle cuts the actor until it is unchanged.
func settle(t *testing.T, a *enginetest.Actor) {
	t.Helper()
	for began := time.Now(); !a.Tree.Unchanged(); time.Sleep(time.Since(began)/4 + 20*time.Millisecond) {
		if a.Cut(); time.Since(began) > enginetest.Timeout {
			t.Fatal("the actor never comes to rest")
		}
	}
}

func TestAnActorIsUnchangedUntilSomethingReachesIt(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/sleepers.c", "3000")
	out.Expect("ready\n")
	deaf := a.Start("sleep", "3000")
	for name, change := range map[string]func(){
		"input":            func() { out.Send("\n") },
		"unread input":     func() { deaf.Send("x") },
		"a blocked signal": func() { must(t, out.Session().SignalGroup(unix.SIGUSR1, noNote)) },
		"a command":        func() { a.Run("true") },
		"a restore":        a.Failover,
	} {
		settle(t, a)
		if change(); a.Tree.Unchanged() {
			t.Errorf("the actor is unchanged after %s", name)
		}
	}
}

// A thread that wakes at once after a cut, works and sleeps again has the counters of one that slept on.
func TestWorkRightAfterACutIsAChange(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.Start("python3", "-c", "import os\nos.write(1, b'ready')\nwhile os.read(0, 1): pass")
	out.Expect("ready")
	settle(t, a)
	input, err := unix.Open(procOf(t, a, out)+"/fd/0", unix.O_WRONLY, 0)
	must(t, err)
	defer unix.Close(input)
	a.Hold()
	_, err = unix.Write(input, []byte{0})
	must(t, err)
	must(t, a.Tree.Resume())
	for range 20 {
		if time.Sleep(5 * time.Millisecond); a.Tree.Unchanged() {
			t.Fatal("the actor is unchanged, though it has read a byte")
		}
	}
}

// backdate makes the last cut seem older. Only timers on the wall clock see through that.
func backdate(t *testing.T, a *enginetest.Actor, by time.Duration) {
	t.Helper()
	var s map[string]cbor.RawMessage
	must(t, cbor.Unmarshal(a.Last.State, &s))
	var err error
	s["Wall"], err = cbor.Marshal(a.Last.At.Add(-by).UnixNano())
	must(t, err)
	a.Last.State, err = cbor.Marshal(s)
	must(t, err)
}

func TestTimersKeepTheTimeSinceAnOldCut(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/sleepers.c", "3000")
	out.Expect("ready\n")
	settle(t, a)
	backdate(t, a, time.Hour)
	a.Failover() // As after a suspension, they keep what they had left.
	out.Send("\n")
	if out.Expect("heard\n"); strings.Contains(out.String(), "woke") {
		t.Fatalf("a timer has fired early: %q", out)
	}
	a.Later = true
	a.Failover()
	out.ExpectCount("woke\n", 10)
}

func TestATimerForATimeOnTheWallClockKeepsIt(t *testing.T) {
	t.Parallel()
	needKernel(t)
	enginetest.RunC(t, "testdata/wall_clock.c")
}

func TestARestoredTreeRunsOnlyOnceItIsResumed(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.Start("sh", "-c", ": >ran; echo running; while :; do : >ran; done").Expect("running\n")
	a.Hold()
	must(t, a.TryRestore())
	cpu, err := a.Sandbox.Cgroup().CPUTime()
	must(t, err)
	time.Sleep(300 * time.Millisecond)
	if now, _ := a.Sandbox.Cgroup().CPUTime(); now != cpu {
		t.Errorf("the stopped copy has run for %v", now-cpu)
	}
	must(t, unix.Unlink("/proc/"+strconv.Itoa(int(a.Sandbox.Pid()))+"/root/app/ran"))
	a.Detach()
	if time.Sleep(50 * time.Millisecond); unix.Access("/proc/"+strconv.Itoa(int(a.Sandbox.Pid()))+"/root/app/ran", unix.F_OK) == nil {
		t.Error("the copy ran when it was discarded")
	}
}

// procOf returns the directory under the host's /proc of a command's process.
func procOf(t *testing.T, a *enginetest.Actor, out *enginetest.Output) string {
	t.Helper()
	return "/proc/" + strconv.Itoa(int(a.Sandbox.Pid())) + "/root/proc/" + strconv.Itoa(int(out.Session().Pid()))
}

// Both ends of the time away are read from the corrected clock. It is not parallel, as that is the whole process's.
func TestAWorkersWrongClockIsNoTimeAway(t *testing.T) {
	const wrong = 20 * time.Minute
	behind := func(by time.Duration) { wallclock.Agree(time.Now().Add(by).UnixMilli(), time.Now()) }
	defer behind(0)
	a := enginetest.New(t)
	a.Start("cat")
	for _, c := range []struct{ source, target, passed time.Duration }{{wrong, 0, -wrong}, {-wrong, 0, wrong}, {0, wrong, wrong}} {
		behind(c.source)
		state := a.Cut().State
		behind(c.target + time.Hour)
		needs, err := engine.Describe(state)
		if must(t, err); needs.Away.Round(wrong) != time.Hour+c.passed {
			t.Errorf("%+v: it was away for %v", c, needs.Away)
		}
	}
}
