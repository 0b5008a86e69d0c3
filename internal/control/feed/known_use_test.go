//go:build known

package feed

import (
	"context"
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

func (a idleActor) Measure(_ context.Context, _ string, live bool) (r Reading, _ error) {
	if live && time.Now().Before(a.dies) {
		r.Live = heads.Meter{Epoch: 1, Own: heads.Use{RanMillis: time.Since(a.began).Milliseconds()}}
	}
	return r, nil
}

func TestKnownAHostsDeathLeavesAnIdleActorsTimeUnbilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ran = 29 * time.Minute
		store, serial := blobtest.NewMemory(), 0
		source := idleActor{&leader{index: new([]*Note)}, time.Now(), time.Now().Add(ran)}
		k := NewKeeper(t.Context(), store, source)
		note := func(kind Kind, epoch uint64) {
			serial++
			n := noteOf(serial, "a", kind)
			n.Epoch = epoch
			k.Add(*n)
		}
		source.review = func(_ []Event, use bool) {
			if use {
				note(Usage, 1)
			}
		}
		note(Running, 1)
		time.Sleep(ran + 10*time.Second)
		note(Running, 2)
		time.Sleep(time.Second)
		records := all(t, store)
		if billed := time.Duration(records[len(records)-1].Use.RanMillis) * time.Millisecond; billed < ran-10*time.Second {
			t.Errorf("it ran for %v, and the feed has %v", ran, billed)
		}
	})
}
