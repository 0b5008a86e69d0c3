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
		if err := u.throttle(never)(t.Context(), 1<<20); err != nil || time.Since(asked) > 20*time.Millisecond {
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

// saveAgain is the loop of a hot actor whose checkpoints all have one size. It returns the
// bytes that it has sent, and its greatest checkpoint age after the first two.
func saveAgain(ctx context.Context, u *uplink, size int) (sent int, oldest time.Duration) {
	s := &savings{link: u, ctx: ctx}
	for lastCut := time.Now(); ; {
		s.aim(uint64(size))
		select {
		case <-s.await(0):
		case <-ctx.Done():
			return sent, oldest
		}
		u.turn <- struct{}{}
		cut, throttle := time.Now(), s.throttle(never)
		for left := size; left > 0 && throttle(ctx, 1<<20) == nil; left -= 1 << 20 {
			sent += 1 << 20
		}
		<-u.turn
		if sent > 2*size {
			oldest = max(oldest, time.Since(lastCut))
		}
		lastCut = cut
	}
}

func TestHotActorsWaitBeforeTheirCutsAndKeepToTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget, seconds = 10 << 20, 300
		u := newUplink(budget)
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var total atomic.Int64
		var all sync.WaitGroup
		// Quiet actors take half, so each of these saves for 30 s, or for 9, and then sends for 2.5 s at most.
		for size, limit := range map[int]time.Duration{50 << 20: 35 * time.Second, 49 << 20: 35 * time.Second, 15 << 20: 15 * time.Second} {
			all.Go(func() {
				sent, oldest := saveAgain(ctx, u, size)
				if total.Add(int64(sent)); oldest == 0 || oldest > limit {
					t.Errorf("checkpoints of %d MiB grew %v old, want at most %v", size>>20, oldest, limit)
				}
			})
		}
		for range seconds - 1 {
			asked := time.Now()
			if err := u.throttle(never)(ctx, budget/2); err != nil || time.Since(asked) > 20*time.Millisecond {
				t.Fatalf("a quiet upload waited %v: %v", time.Since(asked), err)
			}
			total.Add(budget / 2)
			time.Sleep(time.Second - time.Since(asked))
		}
		all.Wait()
		time.Sleep(time.Second) // For the saving to end.
		if used := float64(total.Load()) / budget / seconds; used < 0.95 || used > 1.01 {
			t.Errorf("they used %.2f of the budget", used)
		}
	})
}

func TestAnOverdraftIsLimitedAndPaidBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &savings{link: newUplink(1 << 20), ctx: t.Context()}
		s.aim(2 << 20)
		began := time.Now()
		<-s.await(1 << 30)
		if !s.withdraw(2*mostSaved<<20) || s.withdraw(1<<20) {
			t.Errorf("the savings and the overdraft are not %d MiB each", mostSaved)
		}
		s.aim(0)
		<-s.await(0)
		if took := time.Since(began).Round(time.Second); took != (2*mostSaved-1)*time.Second || s.link.heavy(uint64(s.balance)) {
			t.Errorf("it was paid for after %v, and the balance is %d", took, s.balance)
		}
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
