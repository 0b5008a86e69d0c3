package restore

import (
	"context"
	"runtime"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine"
)

// A worker loads the memory of at most maxOnDemand busy actors on demand at once. In a crowd that would only make each of them slow for longer.
const maxOnDemand = 2

// ForMemory gives the load of an actor's memory its place in the wave.
func (w *Wave) ForMemory(ctx context.Context, s Strategy) context.Context {
	return w.ranked(memoryDelay(s.RecentMemory))(ctx)
}

// Demand returns how to load an actor's memory while it runs, or nil if that is to be loaded first. The caller calls Ended.
func (w *Wave) Demand(id string, s Strategy) *engine.Demand {
	if _, failed := w.failed.LoadAndDelete(id); failed || s.Memory == Eager {
		return nil
	}
	if s.Memory == Backfill {
		w.backlog.Add(1)
		return &engine.Demand{Least: 32 << 20, Turn: w.backfillTurn, WorkingSet: w.ranked(workingSetDelay), Bulk: w.backfill, Ended: func(error) { w.backlog.Add(-1) }}
	}
	if !w.onDemand.TryAcquire(1) {
		return nil
	}
	ranked := w.ranked(memoryDelay(s.RecentMemory))
	// Less than Least is loaded as quickly as it would be asked for.
	d := &engine.Demand{Least: 64 << 20, Bulk: ranked, Ended: func(error) { w.onDemand.Release(1) }}
	switch s.Memory {
	case Waking:
		d.Bulk = func(ctx context.Context) context.Context { return ranked(engine.Gently(ctx)) }
	case Moving: // Less is loaded in about half a second, and the actor is then at full speed at once.
		d.Least = uint64(runtime.GOMAXPROCS(0)) * 192 << 20
	}
	return d
}

// NoteFailure has the actor's next restore load everything first, and so report what is wrong.
func (w *Wave) NoteFailure(id string) { w.failed.Store(id, nil) }

// longestUnsaved is how long a load on demand may leave its running actor without cuts, before it gives way to nothing.
const longestUnsaved = 10 * time.Second

// Overdue watches a load that has not begun. The function that it returns is called as the actor begins to run. That reports true once the load
// should be hurried, or false once the load or ctx has ended. Backfills are hurried in their turns, as they would all end late if they shared the worker.
func Overdue(d *engine.Demand) func(context.Context) bool {
	turn, ended, hasTurn := d.Turn, d.Ended, make(chan struct{})
	loading, end := context.WithCancel(context.Background())
	d.Ended = func(err error) { end(); ended(err) }
	if turn == nil {
		close(hasTurn)
	} else {
		d.Turn = func(ctx context.Context) func() {
			defer close(hasTurn)
			return turn(ctx)
		}
	}
	return func(ctx context.Context) bool {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(loading, cancel)()
		return timers.Sleep(ctx, longestUnsaved) == nil && chans.Await(ctx, hasTurn) == nil
	}
}
