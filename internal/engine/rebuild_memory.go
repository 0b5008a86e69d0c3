package engine

import (
	"context"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/memory/cow"
	"github.com/stet-run/stet/internal/engine/task"
)

// planMemory begins to restore the memory of a tree that is yet to be built.
func (t *Tree) planMemory(ctx context.Context, s *state, site memory.Site) (*memory.Rebuild, error) {
	if _, err := site.Init.Batch(nil); err != nil { // It maps the scratch memory.
		return nil, err
	}
	var scratches []page.Range
	for _, p := range s.Tasks.Processes {
		scratches = append(scratches, page.Range{Start: p.Scratch, End: p.Scratch + site.Init.Reserved().Len()})
	}
	site.Forked, site.Hollow = t.forked(s), t.hollow
	points, err := s.returnPoints(ctx, site.Source)
	if err != nil {
		return nil, err
	}
	site.ClockData, site.ReturnPoints = s.ClockData, points
	b, err := t.memory.Rebuild(ctx, s.Memory, site, lineage{s.Tasks}, page.Normalize(scratches))
	if err != nil {
		return nil, err
	}
	return b, t.config.Sandbox.ExtendMemory(b.Extra())
}

// A lineage is a [cow.Lineage].
type lineage struct{ *task.State }

func (l lineage) Arrange(order cow.Order) ([]cow.Fork, error) {
	steps, err := l.State.Arrange(task.Order{Turns: order.Turns, Foster: order.Foster, Fosters: order.Fosters, Refork: order.Refork})
	forks := make([]cow.Fork, len(steps))
	for i, f := range steps {
		forks[i] = cow.Fork(f)
	}
	return forks, err
}

// rebuildRoom returns how far a rebuild may go over the actor's limit: for helpers, scratch memory,
// the page tables of what is passed on to forks, and files that are read on the way.
func rebuildRoom(s *state) int64 { return 64<<20 + int64(len(s.Tasks.Processes))<<20 }

// LeaveHollow has the Restore that follows leave most anonymous memory empty. That tries all
// the rest of a restore in a fraction of the time, and Resume refuses the result.
func (t *Tree) LeaveHollow() { t.hollow = true }

// Repeat tells the Restore that follows that the actor may have run on from its cut before,
// as until a failover or a rollback. Known random generators that watch for a fork then reseed.
func (t *Tree) Repeat() { t.repeated = true }
