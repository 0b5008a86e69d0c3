package actor

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// leastOnDemand returns the memory from which a process runs before it is loaded, or 0 if none does.
func leastOnDemand(why life.Occasion) uint64 {
	switch why {
	case life.Resume: // Less is loaded as quickly as it would be asked for.
		return 64 << 20
	case life.Move: // Less is loaded in about half a second, and the actor is then at full speed at once.
		return uint64(runtime.GOMAXPROCS(0)) * 192 << 20
	}
	return 0 // What counts is its return to full speed, which faults only delay.
}

const (
	// A node loads the memory of at most maxOnDemand actors on demand at once. In a
	// crowd that would only make each of them slow for longer.
	maxOnDemand = 2
	// lastLoad is how long a worker that stops waits for an actor's memory. The actor is lost without it.
	lastLoad = 20 * time.Second
)

// restoreTree rebuilds the processes, and leaves their memory to be loaded on demand if it can.
func (in *Instance) restoreTree(ctx context.Context, state []byte, saved page.Source, why life.Occasion) error {
	h := in.host
	// After a failure the next restore loads everything first, and so reports what is wrong.
	if _, failed := h.failedLoads.LoadAndDelete(in.ID()); failed || leastOnDemand(why) == 0 || !h.onDemand.TryAcquire(1) {
		return in.tree.Restore(ctx, state, saved)
	}
	in.loading.Add(1)
	in.updateStatus(func(s *Status) { s.Waiting = true })
	over := func() {
		in.updateStatus(func(s *Status) { s.Waiting = false })
		h.onDemand.Release(1)
		in.loading.Done()
	}
	err := in.tree.RestoreOnDemand(ctx, state, saved, &engine.Demand{
		Least:   leastOnDemand(why),
		Passing: func(err error) bool { return !errors.Is(err, snapshot.ErrCorrupt) && !errors.Is(err, blob.ErrNotFound) },
		Ended: func(err error) {
			if err != nil && in.ctx.Err() == nil {
				h.failedLoads.Store(in.ID(), nil)
				in.cancel(err)
			}
			over()
		},
	})
	if err != nil {
		over()
	}
	return err
}

// finishLoad gives the actor's memory time to come in before its worker stops.
// It fails if no later worker could recover the actor.
func (in *Instance) finishLoad() error {
	ctx, cancel := context.WithTimeout(context.Background(), lastLoad)
	defer cancel()
	return in.tree.Loaded(ctx)
}
