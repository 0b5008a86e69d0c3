package actor

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

const (
	// A node loads the memory of at most maxOnDemand busy actors on demand at once. In a
	// crowd that would only make each of them slow for longer.
	maxOnDemand = 2
	// An actor is idle if its last few generations have changed less memory than this, for each second between two.
	idleChange = 12 << 20
	// lastLoad is how long a worker that stops waits for an actor's memory. The actor is lost without it.
	lastLoad = 20 * time.Second
)

// A loads decides which of a node's actors run before their memory is loaded. Goroutines may share it.
type loads struct {
	busy *semaphore.Weighted
	wave *wave
	// failed has the IDs of the actors whose last load on demand failed.
	failed sync.Map
}

func newLoads(w *wave) *loads {
	return &loads{busy: semaphore.NewWeighted(maxOnDemand), wave: w}
}

// choose returns how to load an actor on demand, or nil if it is to be loaded first. The caller calls Ended.
func (l *loads) choose(id string, plan life.Plan, saved *packstore.Generation) *engine.Demand {
	// After a failure the next restore loads everything first, and so reports what is wrong.
	if _, failed := l.failed.LoadAndDelete(id); failed {
		return nil
	}
	d := &engine.Demand{Bulk: l.wave.ranked(memoryDelay(saved.Recent("mem/"))), Ended: func(error) { l.busy.Release(1) }}
	switch plan.Why {
	case life.Resume: // Less is loaded as quickly as it would be asked for.
		d.Least = 64 << 20
		if ranked := d.Bulk; !isHot(saved) { // Its caller waits for an answer, and it can work without the rest.
			d.Bulk = func(ctx context.Context) context.Context { return ranked(engine.Gently(ctx)) }
		}
	case life.Move: // Less is loaded in about half a second, and the actor is then at full speed at once.
		d.Least = uint64(runtime.GOMAXPROCS(0)) * 192 << 20
	default:
		// What counts is the return to full speed. Faults only delay that of a busy actor, and an idle one has few.
		if saved.Recent("mem/") < idleChange*cadence(plan.Head) {
			return &engine.Demand{Least: 32 << 20, Turn: l.wave.backfillTurn, WorkingSet: l.wave.ranked(workingSetDelay), Bulk: l.wave.backfill, Ended: func(error) {}}
		}
		return nil
	}
	if !l.busy.TryAcquire(1) {
		return nil
	}
	return d
}

// cadence returns the least of the last few times between an actor's cuts, in whole seconds from 1 up to the default interval.
func cadence(h heads.Head) uint64 {
	const few = 3
	if len(h.Kept) <= few {
		return 1
	}
	least, last := spec.DefaultInterval, h.Kept[len(h.Kept)-few-1:]
	for i := range few {
		least = min(least, last[i+1].CutAt.Sub(last[i].CutAt))
	}
	return uint64(max(1, least/time.Second))
}

// restoreTree rebuilds the processes of saved from src, and leaves their memory to be loaded on demand if it can.
func (in builder) restoreTree(ctx context.Context, saved *packstore.Generation, src page.Source, plan life.Plan) error {
	loads := in.host.loads
	d, ctx := loads.choose(in.ID(), plan, saved), loads.wave.ranked(memoryDelay(saved.Recent("mem/")))(ctx)
	if d == nil {
		return in.tree.Restore(ctx, saved.State, src)
	}
	in.loading.Add(1)
	in.updateStatus(func(s *Status) { s.Waiting = true })
	release := d.Ended
	over := func(err error) {
		in.updateStatus(func(s *Status) { s.Waiting = false })
		release(err)
		in.loading.Done()
	}
	d.Passing = func(err error) bool { return !packstore.Lost(err) }
	d.Ended = func(err error) {
		if err != nil && in.ctx.Err() == nil {
			loads.failed.Store(in.ID(), nil)
			in.cancel(err)
		}
		over(err)
	}
	err := in.tree.RestoreOnDemand(ctx, saved.State, src, d)
	if err != nil {
		over(err)
	}
	return err
}

// finishLoad gives the actor's memory time to come in before its worker stops.
// It fails if no later worker could recover the actor.
func (in *parts) finishLoad() error {
	ctx, cancel := context.WithTimeout(context.Background(), lastLoad)
	defer cancel()
	return in.tree.Loaded(ctx)
}
