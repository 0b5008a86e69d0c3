package actor

import (
	"context"
	"log/slog"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

const (
	// longestYield is how long a load that can wait gives way to urgent ones.
	longestYield = 3 * time.Second
	// A backfill makes backfillWidth requests at once, and a worker has one for every so many processors.
	backfillWidth, processorsPerBackfill = 2, 8
	// fewestTurns is as many requests as one load makes at once.
	fewestTurns = 16
	// A turn that has decoded for longer than this waits for a disk.
	longestDecoding = 50 * time.Millisecond
	// hotMemory is how much an actor has just rewritten if it is hot.
	hotMemory = 256 << 20
	// A volume of up to smallVolume bytes is loaded at once if over busyFiles of them have just been written,
	// and a larger one if one part in hotShare has.
	smallVolume, busyFiles, hotShare = 1 << 30, 1 << 20, 128
)

// A wave orders the loads of actors that arrive together. All are rebuilt at once, and what busy ones cannot work without is urgent.
// The rest follows, at a pace that leaves processors to the actors. See journal/wave-of-rebuilds.md. Goroutines may share it.
type wave struct {
	urgent    atomic.Int32
	backfills *semaphore.Weighted
	// Of those that have a turn, so few decode at once that a processor is left for faults, swaps and pauses.
	// Those would otherwise wait for tens of milliseconds at each step, as Go polls for them only when it has nothing to run.
	turns, decoders turns
	arrivals        arrivals
}

func newWave() *wave {
	processors := runtime.GOMAXPROCS(0)
	return &wave{
		backfills: semaphore.NewWeighted(int64(max(1, processors/processorsPerBackfill))),
		turns:     turns{free: max(fewestTurns, processors)},
		decoders:  turns{free: max(2, processors-1), longest: longestDecoding},
	}
}

// hurry counts an urgent load until done is first called.
func (w *wave) hurry() (done func()) {
	w.urgent.Add(1)
	return sync.OnceFunc(func() { w.urgent.Add(-1) })
}

func (w *wave) calm() bool { return w.urgent.Load() == 0 }

// yield returns once no load is urgent, or it has waited long enough, and reports whether it waited at all.
func (w *wave) yield(ctx context.Context) (waited bool) {
	return w.yieldUntil(ctx, time.Now().Add(longestYield))
}

func (w *wave) yieldUntil(ctx context.Context, end time.Time) (waited bool) {
	for ; !w.calm() && time.Now().Before(end) && ctx.Err() == nil; waited = true {
		_ = timers.Sleep(ctx, 10*time.Millisecond)
	}
	return waited
}

// yielder is yield for the turns of one load, which share one allowance from their first wait.
func (w *wave) yielder() page.Turn {
	end := sync.OnceValue(func() time.Time { return time.Now().Add(longestYield) })
	return func(ctx context.Context) func() {
		if w.arrivals.giveWay(ctx); !w.calm() {
			w.yieldUntil(ctx, end())
		}
		return func() {}
	}
}

// backfillTurn is the [engine.Demand.Turn] of an idle actor.
func (w *wave) backfillTurn(ctx context.Context) (done func()) {
	w.yield(ctx)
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
func (w *wave) ranked(delay time.Duration) func(context.Context) context.Context {
	turn := sync.OnceValue(func() page.Turn { return w.turns.after(delay) })
	decoder := sync.OnceValue(func() page.Turn { return w.decoders.after(delay) })
	return func(ctx context.Context) context.Context {
		if delay >= filesDelay {
			ctx = sched.InBackground(ctx)
		}
		return page.WithProcessors(page.WithTurns(ctx, turn()), decoder())
	}
}

// forFiles is ranked for a volume's load, which also gives way to moves. The blocks that an actor waits for take no turns.
func (w *wave) forFiles() func(context.Context) context.Context {
	rank := w.ranked(filesDelay)
	return func(ctx context.Context) context.Context {
		return page.WithTurns(rank(ctx), func(ctx context.Context) func() {
			w.arrivals.giveWay(ctx)
			return page.AwaitTurn(rank(ctx))
		})
	}
}

// backfill is the [engine.Demand.Bulk] of an idle actor.
func (w *wave) backfill(ctx context.Context) context.Context {
	return w.ranked(idleMemoryDelay)(page.WithWidth(ctx, backfillWidth))
}

// isHot reports whether the actor was rewriting much of its memory.
func isHot(saved *packstore.Generation) bool { return saved.Recent("mem/") > hotMemory }

// wasHot reports whether an actor was hot up to its last cut, and had not only filled its memory.
func wasHot(plan life.Plan) bool {
	return plan.Head.Hot(wallclock.Now()) || plan.Why == life.Recovery && plan.From.Generation > plan.Head.Generation
}

// memoryDelay ranks the memory of an actor that has just rewritten so much of it.
func memoryDelay(recent uint64) time.Duration {
	return halvingDelay * time.Duration(min(bits.Len64(hotMemory/(recent+1)), mostHalvings))
}

// needsFiles reports whether the actor was so busy with its files that it had better have them all.
// Each block that it has to ask for stops it for milliseconds.
func needsFiles(saved *packstore.Generation) bool {
	recent, size := saved.Recent(volume.Space), saved.Space(volume.Space).Present().Len()
	return recent >= busyFiles && (size <= smallVolume || recent >= size/hotShare)
}

// fetchFiles has the volume loaded at full speed, for a rebuild that began then.
func (in builder) fetchFiles(saved *packstore.Generation, began time.Time) {
	if 2*in.mirrored > saved.Space(volume.Space).Present().Len() { // Little is left, and none of it is urgent.
		go func() {
			if in.volume.Hurry(in.ctx) == nil {
				in.prewarm(saved, began)
			}
		}()
		return
	}
	done, name := in.host.wave.hurry(), in.record.Spec.Name
	go func() {
		defer done()
		if in.volume.Hurry(in.ctx) == nil && in.volume.Load(in.ctx) == nil { // Both fail only as the instance ends.
			slog.Info("loaded files", "actor", name, "took", round(time.Since(began)))
		}
	}()
}
