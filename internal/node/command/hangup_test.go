package command

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/engine"
)

// A sleeper is a silent process that notes a hangup.
type sleeper struct {
	script
	id     string
	hungUp atomic.Bool
	frozen atomic.Bool
	killed atomic.Bool
}

func (s *sleeper) KillFirst() error { s.killed.Store(true); return nil }

func (s *sleeper) ID() string { return s.id }

func (s *sleeper) SignalGroup(sig syscall.Signal, _ func(bool) error) error {
	if s.frozen.Load() {
		return engine.ErrFrozen
	}
	s.hungUp.CompareAndSwap(false, sig == syscall.SIGHUP)
	return nil
}

func sleepers(ctx context.Context, t *testing.T, dir string) *Set {
	set := NewSet(ctx, Config{Dir: dir, Epoch: 1, Fail: func(err error) { t.Error(err) }, Spawn: func(_ context.Context, spec Spec) (Process, error) {
		return &sleeper{id: spec.ID}, nil
	}})
	t.Cleanup(set.Close)
	return set
}

func start(t *testing.T, set *Set, id string, ephemeral bool) *Command {
	c, err := set.Start(Spec{ID: id, Args: []string{"x"}, Ephemeral: ephemeral})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func readFor(t *testing.T, c *Command, d time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	if _, err := c.Read(ctx, Owner, Cursor{}, func(Event) error { return nil }); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("read %s: %v", c.ID, err)
	}
}

func TestOnlyAnAbandonedEphemeralCommandIsHungUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		ctx, end := context.WithCancel(t.Context())
		first := sleepers(ctx, t, dir)
		start(t, first, "named", false)
		c := start(t, first, "ephemeral", true)
		for range 3 {
			readFor(t, c, 5*time.Minute)
			time.Sleep(abandonAfter - time.Second)
		}
		end()

		// The next instance knows which is which, and gives the reader its full time.
		next, named, ephemeral := sleepers(t.Context(), t, dir), &sleeper{id: "named"}, &sleeper{id: "ephemeral"}
		if err := errors.Join(next.Recover(), next.Adopt([]Process{named, ephemeral})); err != nil {
			t.Fatal(err)
		}
		time.Sleep(abandonAfter - time.Second)
		early := ephemeral.hungUp.Load()
		time.Sleep(2 * time.Second)
		if early || !ephemeral.hungUp.Load() || named.hungUp.Load() || len(next.List()) != 1 {
			t.Errorf("early: %v, ephemeral: %v, named: %v, with %d left", early, ephemeral.hungUp.Load(), named.hungUp.Load(), len(next.List()))
		}
	})
}

func TestNoCommandIsAbandonedWhileNoReaderCanReachIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, reachable := t.TempDir(), make(chan struct{})
		ctx, end := context.WithCancel(t.Context())
		start(t, sleepers(ctx, t, dir), "ephemeral", true)
		end()
		next, p := sleepers(t.Context(), t, dir), &sleeper{id: "ephemeral"}
		next.config.Reachable = reachable
		if err := errors.Join(next.Recover(), next.Adopt([]Process{p})); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Hour + time.Second)
		close(reachable)
		time.Sleep(abandonAfter - time.Second/2)
		early := p.hungUp.Load()
		if time.Sleep(time.Second); early || !p.hungUp.Load() {
			t.Errorf("hung up early: %v; in the end: %v", early, p.hungUp.Load())
		}
	})
}

func TestATimeoutGoesOnByTheActorsClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, zero, slept := t.TempDir(), time.Now(), new(atomic.Int64)
		clock := func() time.Duration { return time.Since(zero) - time.Duration(slept.Load()) }
		ctx, end := context.WithCancel(t.Context())
		first, next, p := sleepers(ctx, t, dir), sleepers(t.Context(), t, dir), &sleeper{id: "job"}
		first.config.Clock, next.config.Clock = clock, clock
		if _, err := first.Start(Spec{ID: "job", Args: []string{"x"}, Timeout: 9 * time.Second}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(6 * time.Second)
		end()
		time.Sleep(time.Hour)
		slept.Store(int64(time.Hour)) // It was suspended.
		if err := errors.Join(next.Recover(), next.Adopt([]Process{p})); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		early := p.killed.Load()
		if time.Sleep(2 * time.Second); early || !p.killed.Load() {
			t.Errorf("killed after 8 s: %v; after 10 s: %v", early, p.killed.Load())
		}
	})
}

func TestAnAbandonedCommandYieldsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := sleepers(t.Context(), t, t.TempDir())
		for i := range maxRunning - 2 {
			start(t, set, fmt.Sprint("named", i), false)
		}
		recent := start(t, set, "recent", true)
		start(t, set, "old", true)
		readFor(t, recent, time.Second)
		start(t, set, "new", true)
		if set.Get("old") != nil || len(set.List()) != maxRunning {
			t.Errorf("%d commands, and the old one is %v", len(set.List()), set.Get("old"))
		}
	})
}

func TestThePastSaysWhetherAHangUpCameAfterTheInputsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, fed := range []bool{false, true} {
			dir, spec := t.TempDir(), Spec{ID: "s", Args: []string{"x"}, Stdin: true, Request: "r"}
			ctx, end := context.WithCancel(t.Context())
			c, err := sleepers(ctx, t, dir).Start(spec)
			if err == nil && fed {
				err = c.CloseInput()
			}
			end()
			next := sleepers(t.Context(), t, dir)
			if err := errors.Join(err, next.Recover(), next.Adopt([]Process{&sleeper{id: "s"}}), next.HangUp(next.Get("s"))); err != nil {
				t.Fatal(err)
			}
			_, err = next.Start(spec)
			if ran, ok := errors.AsType[*RanError](err); !ok || *ran != (RanError{Exit: exitKilled, KilledLate: fed}) {
				t.Errorf("with its input ended: %v, the repetition gave %#v", fed, err)
			}
		}
	})
}

func TestAHangUpOutlastsAFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := sleepers(t.Context(), t, t.TempDir()).Start(Spec{ID: "s", Ephemeral: true})
		if err != nil {
			t.Fatal(err)
		}
		p := c.process.(*sleeper)
		p.frozen.Store(true)
		time.Sleep(2 * abandonAfter)
		p.frozen.Store(false)
		if time.Sleep(abandonAfter); !p.hungUp.Load() {
			t.Error("it was never hung up")
		}
	})
}
