package sched

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

func rankOf(ctx context.Context, size int) Rank {
	t := Transfer{Size: size}
	t.rank(ctx)
	return t.Rank
}

func TestASchedulerGrantsOnItsOwnClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, jobs := New(reference(budgetRate)), make(chan Job, 1)
		c := s.Join(Terms{Interval: time.Minute}, func(job Job) { jobs <- job })
		defer c.Leave()
		next := func(kind Kind, after time.Duration) {
			t.Helper()
			began := time.Now()
			if job := <-jobs; job.Kind != kind || time.Since(began).Round(time.Second) != after {
				t.Fatalf("a job of kind %d after %v", job.Kind, time.Since(began))
			}
			if kind != Cut {
				c.Finish(kind, 0)
			} else if c.Begin(0) {
				ctx := c.Captured(t.Context(), small)
				if first, second := rankOf(ctx, small), rankOf(ctx, 1); first != Small || second != Large {
					t.Errorf("ranks %d and %d", first, second)
				}
				c.End(Outcome{Committed: true})
			}
		}
		next(Cut, time.Minute)
		c.Ask()
		next(Cut, 0)
		c.Quiet(true)
		next(Cut, 30*time.Second)
		time.AfterFunc(2*time.Second, s.Restoring())
		c.Want(Compact)
		next(Compact, 2*time.Second)
		c.Hurry()
		c.End(Outcome{Failed: true})
		next(Cut, time.Second)

		s.Storm(time.Now().Add(time.Minute + stormPatience + 5*time.Second))
		next(Cut, time.Minute+stormPatience)
		c.Ask()
		next(Cut, 0)
		c.Want(Compact)
		next(Compact, 5*time.Second+stormPatience)
		s.Storm(time.Now().Add(43 * time.Second))
		next(Cut, 43*time.Second)
	})
}

func TestALinkLetsSmallTransfersPassAndRefusesWhenStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := NewLink(NewFetches()), t.Context()
		enter := func(ctx context.Context, size int, want error, after time.Duration) func(blob.Result) {
			t.Helper()
			began := time.Now()
			_, leave, err := l.Enter(ctx, size)
			if !errors.Is(err, want) || time.Since(began) != after {
				t.Fatalf("%d bytes: %v after %v", size, err, time.Since(began))
			}
			return leave
		}
		full := enter(ctx, widestFetch, nil, 0)
		enter(ctx, 1000, nil, 0)(blob.Broken)
		enter(ctx, 8<<20, ErrOverloaded, stuck)
		limited, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		enter(limited, 8<<20, context.DeadlineExceeded, time.Second)

		background := enter(InBackground(ctx), 8<<20, nil, 0)
		time.AfterFunc(time.Second, func() { background(blob.Answered); full(blob.Overloaded) })
		enter(ctx, 8<<20, nil, time.Second)
		if l.PackSize() != narrowest/packsInWindow {
			t.Errorf("packs of %d bytes after all was lost", l.PackSize())
		}
	})
}

func TestATransferThatGivesWayStopsDoingSoOnceItsCommitIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := NewLink(NewUploads())
		var rank atomic.Int64
		rank.Store(int64(Followed))
		ctx := context.WithValue(t.Context(), rankerKey{}, ranker(func(t *Transfer) { t.Rank = Rank(rank.Load()) }))
		if _, _, err := link.Enter(ctx, widest); err != nil {
			t.Fatal(err)
		}
		var started atomic.Bool
		go func() {
			_, _, err := link.Enter(ctx, small)
			started.Store(err == nil)
		}()
		time.Sleep(5 * time.Second)
		early := started.Load()
		rank.Store(int64(Large))
		if time.Sleep(2 * time.Second); early || !started.Load() {
			t.Errorf("it has started before: %v, and after: %v", early, started.Load())
		}
	})
}
