package feed

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// An idleActor commits nothing, and its worker answers until it dies.
type idleActor struct {
	*leader
	began, dies time.Time
}

func (a idleActor) meter() heads.Meter {
	return heads.Meter{Epoch: 1, Own: heads.Use{RanMillis: time.Since(a.began).Milliseconds()}}
}

func (a idleActor) Measure(_ context.Context, _ string, live bool) (r Reading, _ error) {
	if live && time.Now().Before(a.dies) {
		r.Live = a.meter()
	}
	return r, nil
}

func TestAnIdleActorsTimeIsBilledAfterItsHostsDeath(t *testing.T) {
	t.Run("the host stays away", func(t *testing.T) { billThroughADeath(t, false) })
	t.Run("it is back before the record", func(t *testing.T) { billThroughADeath(t, true) })
}

func billThroughADeath(t *testing.T, back bool) {
	synctest.Test(t, func(t *testing.T) {
		const ran = 29 * time.Minute
		store, serial := blobtest.NewMemory(), new(atomic.Int64)
		source := idleActor{&leader{index: new([]*Note)}, time.Now(), time.Now().Add(ran)}
		k := NewKeeper(t.Context(), store, source)
		note := func(kind Kind, epoch uint64) {
			n := noteOf(int(serial.Add(1)), "a", kind)
			n.Epoch, n.Node = epoch, fmt.Sprint("w", epoch)
			k.Add(*n)
		}
		source.review = func(_ []Event, use bool) {
			if use {
				note(Usage, 1)
			}
		}
		note(Running, 1)
		alive, cancel := context.WithDeadline(t.Context(), source.dies)
		defer cancel()
		KeepMeters(alive, store, "w1", func() []Sample { return []Sample{{Actor: "a", Meter: source.meter()}} })
		if back {
			go KeepMeters(t.Context(), store, "w1", func() []Sample { return []Sample{{Actor: "b", Meter: source.meter()}} })
		}
		time.Sleep(5 * time.Minute)
		note(Running, 2)
		time.Sleep(time.Second)
		records := all(t, store)
		if billed := time.Duration(records[len(records)-1].Use.RanMillis) * time.Millisecond; billed < ran-10*time.Second || billed > ran {
			t.Errorf("it ran for %v, and the feed has %v", ran, billed)
		}
	})
}

func TestAWorkerForgetsEndedInstancesAndThenWritesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, ends := blobtest.NewMemory(), time.Now().Add(time.Minute)
		var writes atomic.Int32
		store.SetFault(func(op blobtest.Op, apply func() error) error {
			if op.Verb == "put" {
				writes.Add(1)
			}
			return apply()
		})
		go KeepMeters(t.Context(), store, "w", func() []Sample {
			if time.Now().After(ends) {
				return nil
			}
			m := heads.Meter{Epoch: 1}
			return []Sample{{Actor: "lost", Meter: m}, {Actor: "moved", Meter: m, Committed: func() bool { return true }}}
		})
		for _, step := range []struct {
			wait    time.Duration
			kept    int
			written bool
		}{{time.Minute / 2, 2, true}, {time.Hour, 1, true}, {time.Hour, 0, true}, {time.Hour, 0, false}} {
			time.Sleep(step.wait)
			if samples, err := readMeters(t.Context(), store, "w"); err != nil || len(samples) != step.kept || (writes.Swap(0) > 0) != step.written {
				t.Errorf("at %+v it has %+v: %v", step, samples, err)
			}
		}
	})
}
