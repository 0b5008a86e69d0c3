package command

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func ignore(Event) error { return nil }

func TestAnOnlookerNeverTakesACommandAwayFromItsOwner(t *testing.T) {
	for name, rest := range map[string]func(ctx context.Context, c *Command){
		"stalled": func(ctx context.Context, c *Command) {
			_, _ = c.Read(ctx, Owner, Cursor{}, func(Event) error { <-ctx.Done(); return ctx.Err() })
		},
		"held": func(ctx context.Context, c *Command) { _ = c.Hold(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, s := instance(t, t.TempDir(), 1, false)
				all, run := flood(s)
				go run()
				go c.Read(t.Context(), Onlooker, Cursor{}, ignore) //nolint:errcheck // It ends with the command.
				time.Sleep(grace / 2)                              // The owner is on its way.
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				rest(ctx, c)
				time.Sleep(grace / 2)
				var h heard
				if h.all(t, c); h.out[0].String() != string(all) || len(h.gaps) > 0 {
					t.Errorf("%d of %d bytes, with gaps %q", h.out[0].Len(), len(all), h.gaps)
				}
			})
		})
	}
}

func TestAnOnlookerReadsACommandThatHasLostItsOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := instance(t, t.TempDir(), 1, false)
		all, run := flood(s)
		go run()
		var h heard
		if _, err := c.Read(t.Context(), Onlooker, Cursor{}, h.hear); err != nil || h.out[0].String() != string(all) {
			t.Errorf("%d of %d bytes, %v", h.out[0].Len(), len(all), err)
		}
	})
}

func TestABackgroundCommandLeavesAStalledOnlookerBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := instance(t, t.TempDir(), 1, true)
		all, run := flood(s)
		go func() { time.Sleep(time.Second); run() }()
		var had, skipped uint64
		_, err := c.Read(t.Context(), Onlooker, Cursor{}, func(e Event) error {
			if had == 0 {
				time.Sleep(2 * grace)
				if _, exit := c.Status(); exit == nil {
					t.Error("the command has waited")
				}
			}
			had, skipped = had+uint64(len(e.Data)), skipped+e.Skipped
			return nil
		})
		if err != nil || skipped == 0 || had+skipped != uint64(len(all)) {
			t.Errorf("had %d and skipped %d of %d bytes, %v", had, skipped, len(all), err)
		}
	})
}

// visit has an owner come and leave.
func visit(t *testing.T, c *Command) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.Hold(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
}

func TestABackgroundCommandWaitsForItsOwnerToComeBack(t *testing.T) {
	for _, event := range []string{"break", "onlooker", "new worker"} {
		t.Run(event, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir := t.TempDir()
				c, s := instance(t, dir, 1, true)
				switch visit(t, c); event {
				case "onlooker":
					go c.Read(t.Context(), Onlooker, Cursor{}, ignore) //nolint:errcheck // It ends with the command.
				case "new worker":
					c.set.Close()
					time.Sleep(time.Minute)
					c, s = instance(t, dir, 2, true)
				}
				all, run := flood(s)
				go run()
				time.Sleep(grace / 2)
				var h heard
				if h.all(t, c); h.out[0].String() != string(all) || len(h.gaps) > 0 {
					t.Errorf("%d of %d bytes, with gaps %q", h.out[0].Len(), len(all), h.gaps)
				}
			})
		})
	}
}

func TestABackgroundCommandWaitsForAnOwnerWhoCannotReachItYet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, reachable, s := t.TempDir(), make(chan struct{}), &script{writes: make(chan write)}
		c, _ := instance(t, dir, 1, true)
		visit(t, c)
		c.set.Close()
		next := NewSet(t.Context(), Config{Dir: dir, Epoch: 2, Fail: func(err error) { t.Error(err) }, Reachable: reachable})
		defer next.Close()
		if err := errors.Join(next.Recover(), next.Adopt([]Process{s})); err != nil {
			t.Fatal(err)
		}
		all, run := flood(s)
		go run()
		time.Sleep(time.Hour)
		close(reachable)
		time.Sleep(grace / 2)
		var h heard
		if h.all(t, next.Get("s")); h.out[0].String() != string(all) || len(h.gaps) > 0 {
			t.Errorf("%d of %d bytes, with gaps %q", h.out[0].Len(), len(all), h.gaps)
		}
	})
}

func TestABackgroundCommandWaitsOnlyOnceForAnOwnerThatIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		c, s := instance(t, dir, 1, true)
		visit(t, c)
		began := time.Now()
		for epoch := range uint64(2) {
			for range 2 * maxAhead >> 16 {
				s.say(write{data: string(make([]byte, 64<<10))})
			}
			synctest.Wait()
			c.set.Close()
			c, s = instance(t, dir, 2+epoch, true)
		}
		if waited := time.Since(began); waited != grace {
			t.Errorf("it has waited for %v", waited)
		}
	})
}

func TestAHeldCommandIsNotHungUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := sleepers(t.Context(), t, t.TempDir())
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := start(t, set, "a", true).Hold(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
	})
}

func TestOutputThatIsAwaitedIsNotRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := sleepers(t.Context(), t, t.TempDir())
		set.config.Spawn = func(_ context.Context, spec Spec) (Process, error) {
			s := &sleeper{id: spec.ID, script: script{writes: make(chan write)}}
			close(s.writes)
			return s, nil
		}
		n := 0
		others := func() {
			for range maxEnded + 2 {
				n++
				if _, err := set.Start(Spec{ID: fmt.Sprint(n), Args: []string{"x"}, Background: true}); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Millisecond)
			}
		}
		start(t, set, "awaited", true)
		if _, err := start(t, set, "read", true).Read(t.Context(), Owner, Cursor{}, ignore); err != nil {
			t.Fatal(err)
		}
		if others(); set.Get("awaited") == nil || set.Get("read") != nil {
			t.Errorf("awaited is kept: %v, and read: %v", set.Get("awaited") != nil, set.Get("read") != nil)
		}
		time.Sleep(abandonAfter)
		if others(); set.Get("awaited") != nil {
			t.Error("it is kept for good")
		}
	})
}

func TestASessionStandsOnlyForTheSameCommand(t *testing.T) {
	long := fmt.Sprintf("%2000s", "")
	first := Spec{ID: "s", Args: []string{long, "a"}, Env: []string{"A=1", "B=2"}}
	set := sleepers(t.Context(), t, t.TempDir())
	for i, try := range []struct {
		change func(*Spec)
		want   error
	}{
		{func(*Spec) {}, nil},
		{func(s *Spec) { s.Env, s.TTY = []string{"TERM=vt100", "B=2", "A=1"}, true }, nil},
		{func(s *Spec) { s.Args = []string{long, "b"} }, ErrTaken},
		{func(s *Spec) { s.Env = []string{"A=1", "B=3"} }, ErrTaken},
		{func(s *Spec) { s.Dir = "/tmp" }, ErrTaken},
		{func(s *Spec) { s.User = "nobody" }, ErrTaken},
	} {
		spec := first
		try.change(&spec)
		if _, err := set.Start(spec); !errors.Is(err, try.want) {
			t.Errorf("try %d gave %v", i, err)
		}
	}
}

func TestALookAtARunningCommandDoesNotCostItsExitCode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var next *script
		set := NewSet(t.Context(), Config{Dir: t.TempDir(), Epoch: 1, Fail: func(err error) { t.Error(err) }, Spawn: func(context.Context, Spec) (Process, error) { return next, nil }})
		defer set.Close()
		run := func(id string, meanwhile func(*Command)) {
			next = &script{writes: make(chan write)}
			c, err := set.Start(Spec{ID: id, Args: []string{"x"}, Background: true})
			if err != nil {
				t.Fatal(err)
			}
			meanwhile(c)
			close(next.writes)
			time.Sleep(time.Millisecond)
		}
		for n := range maxEnded {
			run(fmt.Sprint(n), func(*Command) {})
		}
		run("build", func(c *Command) {
			next.say(write{data: "begun"})
			readFor(t, c, time.Second)
		})
		run("another", func(*Command) {})
		if set.Get("build") == nil || set.Get("1") != nil {
			t.Errorf("the newest but one is kept: %v, and the oldest: %v", set.Get("build") != nil, set.Get("1") != nil)
		}
	})
}

func TestALongJobThatHasJustEndedOutlastsThoseThatEndedBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := NewSet(t.Context(), Config{Dir: t.TempDir(), Epoch: 1, Fail: func(err error) { t.Error(err) }, Spawn: func(context.Context, Spec) (Process, error) {
			return &script{writes: make(chan write)}, nil
		}})
		defer set.Close()
		begin := func(id string) *Command {
			c, err := set.Start(Spec{ID: id, Args: []string{"x"}, Background: true})
			if err != nil {
				t.Fatal(err)
			}
			return c
		}
		end := func(c *Command) {
			close(c.process.(*script).writes)
			synctest.Wait()
		}
		job := begin("job")
		for n := range maxEnded + 3 {
			if end(begin(fmt.Sprint(n))); n == maxEnded {
				end(job)
			}
		}
		if set.Get("job") == nil || set.Get("2") != nil {
			t.Errorf("the job is kept: %v, and one of the first to end: %v", set.Get("job") != nil, set.Get("2") != nil)
		}
	})
}
