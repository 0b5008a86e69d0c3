package actor

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/stet-run/stet/internal/blob"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/snapshot"
)

const (
	// A process with less memory than leastOnDemand is loaded before it runs, which is as quick.
	leastOnDemand = 64 << 20
	// A node loads the memory of at most maxOnDemand actors on demand at once. In a
	// crowd that would only make each of them slow for longer.
	maxOnDemand = 2
	// lastLoad is how long a worker that stops waits for an actor's memory. The actor is lost without it.
	lastLoad = 20 * time.Second
)

// restoreTree rebuilds the processes, and leaves their memory to be loaded on demand if it can.
func (in *Instance) restoreTree(ctx context.Context, saved *snapshot.Generation) error {
	h := in.host
	// After a failure the next restore loads everything first, and so reports what is wrong.
	if _, failed := h.failedLoads.LoadAndDelete(in.ID()); failed || !h.onDemand.TryAcquire(1) {
		return in.tree.Restore(ctx, saved.State, saved)
	}
	in.loading.Add(1)
	over := func() { h.onDemand.Release(1); in.loading.Done() }
	err := in.tree.RestoreOnDemand(ctx, saved.State, saved, &engine.Demand{
		Least:   leastOnDemand,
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
	if _, err := os.Stat(in.path(recordFile)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), lastLoad)
	defer cancel()
	return in.tree.Loaded(ctx)
}
