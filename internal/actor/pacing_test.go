package actor

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func never() bool { return false }

// The times below are those of synctest's clock.
func TestHotUploadsShareTheBudgetAndNeverDelayAQuietOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, began := newUplink(10<<20), time.Now()
		var hot sync.WaitGroup
		for range 3 {
			throttle := u.throttle(never)
			hot.Go(func() {
				if err := throttle(t.Context(), 100<<20); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(5 * time.Second)
		asked := time.Now()
		if err := u.throttle(never)(t.Context(), 1<<20); err != nil || time.Since(asked) > 150*time.Millisecond {
			t.Errorf("a tenth of a second's bytes took %v: %v", time.Since(asked), err)
		}
		asked = time.Now()
		if err := u.throttle(func() bool { return true })(t.Context(), 1<<30); err != nil || time.Since(asked) > 0 {
			t.Errorf("an exempt upload waited %v: %v", time.Since(asked), err)
		}
		hot.Wait()
		if took := time.Since(began).Round(time.Second); took != 29*time.Second {
			t.Errorf("300 MiB at 10 MiB/s, with a second's burst, took %v", took)
		}
	})
}

func TestAnUploadThatOthersStarveHearsThatItIsExempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, began := newUplink(1<<20), time.Now()
		var hurried atomic.Bool
		var others sync.WaitGroup
		for range 20 {
			others.Go(func() {
				time.Sleep(10 * time.Second)
				if err := u.throttle(never)(t.Context(), 5<<20); err != nil {
					t.Error(err)
				}
			})
		}
		time.AfterFunc(12*time.Second, func() { hurried.Store(true) })
		if err := u.throttle(hurried.Load)(t.Context(), 100<<20); err != nil || time.Since(began) > 12100*time.Millisecond {
			t.Errorf("it ended %v after it began: %v", time.Since(began), err)
		}
		others.Wait()
	})
}

func TestALargeUploadEndsAmongEndlessSmallerHotOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newUplink(10 << 20)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		var others sync.WaitGroup
		for range 2 {
			others.Go(func() {
				for ctx.Err() == nil {
					_ = u.throttle(never)(ctx, 100<<20) // It fails only at the end.
				}
			})
		}
		if err := u.throttle(never)(ctx, 200<<20); err != nil {
			t.Errorf("20 s of bytes, on a link shared by three: %v", err)
		}
		cancel()
		others.Wait()
	})
}

func TestCadenceKeepsItsIntervalAndBacksOffAfterFailures(t *testing.T) {
	now := time.Unix(0, 0)
	c := newCadence(5*time.Second, now, 0)
	for i, step := range []struct {
		err  error
		want time.Duration
	}{
		{nil, 4 * time.Second}, {errors.ErrUnsupported, 500 * time.Millisecond}, {errors.ErrUnsupported, time.Second},
		{errors.ErrUnsupported, 2 * time.Second}, {errors.ErrUnsupported, 4 * time.Second}, {errors.ErrUnsupported, 5 * time.Second},
		{nil, 4 * time.Second}, {errors.ErrUnsupported, 500 * time.Millisecond},
	} {
		began := c.next
		now = began.Add(time.Second)
		if c.observe(began, now, 1, step.err); c.next.Sub(now) != step.want {
			t.Fatalf("step %d: the next checkpoint is in %v, want %v", i, c.next.Sub(now), step.want)
		}
	}
}
