package engine_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// slept returns how often the threads of asleep.c have gone to sleep, once all have.
func slept(out *enginetest.Output) string {
	lines := strings.Count(out.String(), "\n")
	out.Send("count\n")
	out.ExpectCount("\n", lines+1)
	return strings.Split(out.String(), "\n")[lines]
}

// cutPastSleepers takes cuts until one has woken none of the threads of asleep.c.
func cutPastSleepers(t *testing.T, a *enginetest.Actor, out *enginetest.Output) {
	t.Helper()
	for range 40 { // The first asks them all, and every other is cross-checked.
		before := slept(out)
		if a.Cut(); slept(out) == before {
			return
		}
	}
	t.Fatal("every cut has woken a sleeping thread")
}

func TestSleepersThatACutLeftAloneGoOnAfterAFailover(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/asleep.c")
	for range 2 { // The second time, they are in calls that a restore has begun again.
		cutPastSleepers(t, a, out)
		a.Cut()
		cutPastSleepers(t, a, out)
		a.Failover()
	}
	out.Send("wake\n")
	out.Succeed()
}

func TestASleeperThatWakesInThePauseSpoilsTheCut(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/asleep.c")
	cutPastSleepers(t, a, out)
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	child := pids[2]
	ctx, cancel := context.WithTimeout(t.Context(), enginetest.Timeout)
	defer cancel()
	// The child has to run in order to take its stop.
	_, err := a.Tree.Cut(ctx, engine.CutOptions{Stopped: func(time.Duration) error { return unix.Kill(int(child), unix.SIGSTOP) }})
	if !obstacle.In(err, obstacle.Woken, obstacle.Exposed) {
		t.Fatalf("the cut's error is %v", err)
	}
	must(t, unix.Kill(int(child), unix.SIGCONT))
	slept(out)
	a.Cut()
	a.Failover()
	out.Send("wake\n")
	out.Succeed()
}

func TestATreeThatSleepsIsNotStoppedAtAll(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/asleep.c")
	switches := func() (sum int) {
		_, tids := tracee.Walk(a.Sandbox.Pid())
		for _, tid := range tids {
			status, err := hostproc.ReadStatus(tid)
			must(t, err)
			sum += status.VoluntarySwitches
		}
		return sum
	}
	slept(out)
	for tries, touched := 0, true; touched; tries++ {
		before := switches()
		a.Cut()
		if touched = switches() != before; tries == 100 {
			t.Fatal("every cut has woken a thread")
		}
	}
	a.Failover()
	out.Send("wake\n")
	out.Succeed()
}

func TestRelayedInputWaitsForAPauseUnlessThatIsHeld(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.Start("sleep", "3000")
	ctx, cancel := context.WithTimeout(t.Context(), enginetest.Timeout)
	defer cancel()
	_, err := a.TryCut(engine.CutOptions{Stopped: func(time.Duration) error {
		brief, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
		defer cancel()
		if a.Tree.AwaitPause(brief); brief.Err() == nil {
			return errors.New("input did not wait for the pause")
		}
		return nil
	}}, true)
	must(t, err)
	a.Tree.AwaitPause(ctx)
	a.Hold()
	a.Tree.AwaitPause(ctx)
	must(t, ctx.Err())
}

func TestTimeoutsOfSleepersEndAfterAFailover(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/timeouts.c")
	out.Expect("ready\n")
	a.Cut()
	a.Cut()
	out.Send("\n")
	out.Expect("waiting\n")
	time.Sleep(time.Second) // Any time will do, but then the waits have mostly begun.
	a.Cut()
	a.Failover()
	out.Succeed()
}

func TestASleeperThatMustBeStoppedAfterAllKeepsItsDeadline(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	a.StartC("testdata/patient.c").Expect("waiting\n")
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	ctx, cancel := context.WithTimeout(t.Context(), enginetest.Timeout)
	defer cancel()
	for ; !hostproc.AsleepOutside(pids[1], unix.SYS_WRITE); time.Sleep(time.Millisecond) {
		must(t, ctx.Err())
	}
	init, err := hostproc.ReadStatus(pids[0])
	must(t, err)
	options := tracee.Options{Limit: enginetest.Timeout, Filters: init.SeccompFilters, Roster: new(tracee.Roster), Daring: tracee.LeaveAll, Expected: time.Millisecond}
	stop := func() *tracee.Thread {
		g, err := tracee.Stop(ctx, pids[0], options)
		must(t, err)
		_, err = g.Release()
		must(t, err)
		return g.Procs[1].Threads[0]
	}
	left := stop()
	for left.Sleep == nil {
		left = stop()
	}
	time.Sleep(100 * time.Millisecond)                                            // A timeout that began again would end so much later.
	options.Beginning = func() { must(t, unix.Kill(int(pids[1]), unix.SIGUSR1)) } // It is blocked, and only a tracer can read it.
	stopped := stop()
	if later := int64(stopped.Regs.Orig_rax>>32) - int64(left.Regs.Orig_rax>>32); stopped.Sleep != nil || later >= 100 {
		t.Errorf("its deadline has moved by %d ms; it was stopped: %v", later, stopped.Sleep == nil)
	}
}

func TestAnIgnoredSignalForAStoppedThreadWakesNoSleeper(t *testing.T) {
	t.Parallel()
	for _, threads := range []string{"1", "40"} {
		a := enginetest.New(t)
		out := a.StartC("testdata/bystanders.c", threads)
		out.Expect("running\n")
		pids, _ := tracee.Walk(a.Sandbox.Pid())
		for range 6 {
			_, err := a.TryCut(engine.CutOptions{Stopped: func(time.Duration) error { return unix.Kill(int(pids[1]), unix.SIGCHLD) }}, true)
			must(t, err)
		}
		out.Send("\n")
		out.Succeed()
	}
}

func TestWhatOthersDoToASleepingProcessIsSaved(t *testing.T) {
	t.Parallel()
	source, err := os.ReadFile("testdata/meddle.c")
	must(t, err)
	a := enginetest.New(t)
	out := a.StartC("testdata/meddle.c")
	steps := strings.Count(string(source), "\tSTEP(")
	for step := 1; step <= steps; step++ {
		out.ExpectCount("next\n", step)
		a.Cut()
		if a.Cut(); step == steps {
			a.Failover()
		}
		out.Send("\n")
	}
	out.Succeed()
}
