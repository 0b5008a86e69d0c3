package restore

import (
	"context"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/base/edf"
	"github.com/stet-run/stet/internal/base/lull"
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/sched"
)

const (
	// longestYield is how long a load that can wait gives way to urgent ones.
	longestYield = 3 * time.Second
	// A backfill decodes on backfillDecoders processors at most, and a worker has one for every so many processors.
	backfillDecoders, processorsPerBackfill = 2, 8
	// fewestTurns is as many requests as one load makes at once.
	fewestTurns = 16
	// A turn that has decoded for longer than this waits for a disk.
	longestDecoding = 50 * time.Millisecond
)

// A Wave orders the loads of actors that arrive together. All are rebuilt at once, and what busy ones cannot work without is urgent.
// The rest follows, at a pace that leaves processors to the actors. See journal/wave-of-rebuilds.md. Goroutines may share it.
type Wave struct {
	// urgent counts the loads that are, and uploads those of followers' cuts.
	urgent, uploads atomic.Int32
	backfills       *semaphore.Weighted
	// backlog counts the backfills that run or wait.
	backlog atomic.Int32
	// Of those that have a turn, so few decode at once that a processor is left for faults, swaps and pauses.
	// Those would otherwise wait for tens of milliseconds at each step, as Go polls for them only when it has nothing to run.
	turns, decoders turns
	// arrivals has the actors that stand still in moves to this worker.
	arrivals lull.Gate
	// takeovers orders the uploads of followers' cuts, and storers bounds the work on their frames.
	takeovers, storers turns
	// feeders has the processors that large uploads get ahead of memory.
	feeders *semaphore.Weighted
	// onDemand has the places of busy actors that are loaded on demand.
	onDemand *semaphore.Weighted
	// failed has the IDs of the actors whose last load on demand failed.
	failed sync.Map
}

// NewWave returns that of a worker.
func NewWave() *Wave {
	processors := runtime.GOMAXPROCS(0)
	return &Wave{
		backfills: semaphore.NewWeighted(int64(max(1, processors/processorsPerBackfill))),
		onDemand:  semaphore.NewWeighted(maxOnDemand),
		turns:     turns{Queue: edf.New(max(fewestTurns, processors))},
		takeovers: turns{Queue: edf.New(1)},
		feeders:   semaphore.NewWeighted(int64(max(1, processors/4))),
		storers:   turns{Queue: edf.New(max(1, processors/4)), longest: longestDecoding},
		decoders:  turns{Queue: edf.New(max(2, processors-1)), longest: longestDecoding},
	}
}

// Hurry counts an urgent load until done is first called.
func (w *Wave) Hurry() (done func()) {
	w.urgent.Add(1)
	return sync.OnceFunc(func() { w.urgent.Add(-1) })
}

// Calm reports whether no load is urgent, and no follower's cut is being uploaded.
func (w *Wave) Calm() bool { return w.loaded() && w.uploads.Load() == 0 }

func (w *Wave) loaded() bool { return w.urgent.Load() == 0 }

// Yield returns once no load is urgent, or it has waited long enough. It is for an actor that runs here, and is slow or unsaved
// until its work is done. So it waits for no upload, which needs the link more than processors.
func (w *Wave) Yield(ctx context.Context) {
	yieldUntil(ctx, time.Now().Add(longestYield), w.loaded)
}

func yieldUntil(ctx context.Context, end time.Time, over func() bool) {
	for !over() && time.Now().Before(end) && ctx.Err() == nil {
		_ = timers.Sleep(ctx, 10*time.Millisecond)
	}
}

// Yielder returns turns that wait for a calm wave, for one load of an actor that runs elsewhere. They share one allowance from their first wait.
func (w *Wave) Yielder() page.Turn {
	end := sync.OnceValue(func() time.Time { return time.Now().Add(longestYield) })
	return func(ctx context.Context) func() {
		if w.arrivals.Pass(ctx)(); !w.Calm() { // A wait for a blackout spends none of the allowance.
			yieldUntil(ctx, end(), w.Calm)
		}
		return w.GiveWay(ctx)
	}
}

// AwaitCalm is the [page.Turn] of a load that nobody waits for. Each turn has an allowance of its own.
func (w *Wave) AwaitCalm(ctx context.Context) (done func()) { return w.Yielder()(ctx) }

// GiveWay is the [page.Turn] of a load that gives way only to moves.
func (w *Wave) GiveWay(ctx context.Context) (done func()) { return w.arrivals.Pass(ctx) }

// Blackout begins with a move's rebuild. Other loads give way until the actor has had time to answer.
func (w *Wave) Blackout(id string) (thawed func()) { return w.arrivals.Hold(id) }

// AwaitTurn returns once an actor that moves here may stop for its last cut. Other moves and loads then give way to it.
func (w *Wave) AwaitTurn(ctx context.Context, id string) { w.arrivals.AwaitTurn(ctx, id) }

// AwaitBackfills returns once at most one backfill is left, or after longestBacklog. An actor is not saved until its
// backfill is over, so a move that will add one should not outrun them.
func (w *Wave) AwaitBackfills(ctx context.Context) {
	const longestBacklog = 30 * time.Second
	for began := time.Now(); w.backlog.Load() > 1 && time.Since(began) < longestBacklog && ctx.Err() == nil; {
		_ = timers.Sleep(ctx, 20*time.Millisecond)
	}
}

// backfillTurn is the [engine.Demand.Turn] of an idle actor.
func (w *Wave) backfillTurn(ctx context.Context) (done func()) {
	w.Yield(ctx)
	if w.backfills.Acquire(ctx, 1) != nil {
		return func() {}
	}
	return func() { w.backfills.Release(1) }
}

// The loads of a wave get their turns in this order, each as if it had begun so much later.
const (
	// Memory comes halvingDelay later for each halving of what the actor has just rewritten, from hotMemory down.
	halvingDelay, mostHalvings = 100 * time.Millisecond, 8
	// An idle actor cannot answer without its working set, which is small.
	workingSetDelay = 2 * halvingDelay
	filesDelay      = time.Second
	idleMemoryDelay = longestYield
)

// ranked returns what gives a load's context its place in the wave. All but busy actors' memory comes last from the store too.
func (w *Wave) ranked(delay time.Duration) func(context.Context) context.Context {
	turn := sync.OnceValue(func() page.Turn { return w.turns.after(delay) })
	decoder := sync.OnceValue(func() page.Turn { return w.decoders.after(delay) })
	return func(ctx context.Context) context.Context {
		if delay >= filesDelay {
			ctx = sched.InBackground(ctx)
		}
		return page.WithProcessors(page.WithTurns(ctx, turn()), decoder())
	}
}

// ForFiles gives a volume's load its place in the wave. That load also gives way to moves. The blocks that an actor waits for take no turns.
func (w *Wave) ForFiles() func(context.Context) context.Context {
	rank := w.ranked(filesDelay)
	return func(ctx context.Context) context.Context {
		return page.WithTurns(rank(ctx), func(ctx context.Context) func() {
			over := w.arrivals.Pass(ctx)
			done := page.AwaitTurn(rank(ctx))
			return func() { done(); over() }
		})
	}
}

// backfill is the [engine.Demand.Bulk] of an idle actor. It spares the processors, and not the requests:
// with as few of those, an actor that is read from the store would stay unsaved for tens of seconds.
func (w *Wave) backfill(ctx context.Context) context.Context {
	ranked, own := w.ranked(idleMemoryDelay)(page.WithWidth(ctx, fewestTurns/2)), make(chan struct{}, backfillDecoders)
	return page.WithProcessors(ranked, func(context.Context) func() {
		own <- struct{}{}
		shared := page.AwaitProcessor(ranked)
		return func() { shared(); <-own }
	})
}

// memoryDelay ranks the memory of an actor that has just rewritten so much of it.
func memoryDelay(recent uint64) time.Duration {
	return halvingDelay * time.Duration(min(bits.Len64(hotMemory/(recent+1)), mostHalvings))
}
