package actor

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

const (
	// longestYield is how long a load that can wait gives way to urgent ones.
	longestYield = 3 * time.Second
	// A backfill makes backfillWidth requests at once, and a worker has one for every so many processors.
	backfillWidth, processorsPerBackfill = 2, 8
	// hotMemory is how much an actor has just rewritten if it is hot.
	hotMemory = 256 << 20
	// A volume of up to smallVolume bytes is loaded at once if over busyFiles of them have just been written.
	smallVolume, busyFiles = 1 << 30, 1 << 20
)

// A wave orders the loads of actors that arrive together. All are rebuilt at once, and what busy ones cannot work without is urgent.
// The rest follows, at a pace that leaves processors to the actors. See journal/wave-of-rebuilds.md. Goroutines may share it.
type wave struct {
	urgent    atomic.Int32
	backfills *semaphore.Weighted
}

func newWave() *wave {
	return &wave{backfills: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/processorsPerBackfill)))}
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

// yielder is yield for the pieces of one load, which share one allowance from their first wait. Goroutines may share it.
func (w *wave) yielder(ctx context.Context) func() {
	end := sync.OnceValue(func() time.Time { return time.Now().Add(longestYield) })
	return func() {
		if !w.calm() {
			w.yieldUntil(ctx, end())
		}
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

// isHot reports whether the actor was rewriting much of its memory.
func isHot(saved *packstore.Generation) bool { return saved.Recent("mem/") > hotMemory }

// last lets the others go first when a hot actor fails over, and returns the context for its load.
// It is as large as several of them, and has lost far more already.
func (w *wave) last(ctx context.Context) context.Context {
	if w.yield(ctx) {
		ctx = page.WithWidth(ctx, max(backfillWidth, runtime.GOMAXPROCS(0)/processorsPerBackfill))
	}
	return sched.InBackground(ctx)
}

// fetchAhead begins the load of a small volume whose actor was at work on it. Each block that
// such an actor has to ask for stops it for milliseconds.
func (in builder) fetchAhead(saved *packstore.Generation) {
	if in.Rehearsal() || saved.Recent(volume.Space) < busyFiles || saved.Space(volume.Space).Present().Len() > smallVolume {
		return
	}
	done := in.host.wave.hurry()
	go func() {
		defer done()
		if in.volume.Hurry(in.ctx) == nil { // Both fail only as the instance ends.
			_ = in.volume.Load(in.ctx)
		}
	}()
}
