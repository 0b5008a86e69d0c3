package restore

import (
	"context"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// An actor answers within answerTime of its thaw.
	answerTime = 150 * time.Millisecond
	// Nothing gives way to a last cut, or to the rest of a blackout, for longer than this.
	longestBlackout = time.Second
)

// arrivals leaves the processors and the link to an actor that stands still in a move to this worker. Its blackout is the filling
// of memory and a few round trips, and each of those would wait behind other loads. See journal/short-blackouts.md. Goroutines may share it.
type arrivals struct {
	mu sync.Mutex
	// stopped has, for each actor that is about to stop or has yet to answer, the timer that ends its turn.
	stopped map[string]*time.Timer
	// loads counts the turns of other loads that are under way.
	loads int
}

// holdLocked gives an actor the turn, or lets it keep that, for a time.
func (a *arrivals) holdLocked(id string, d time.Duration) {
	if a.stopped == nil {
		a.stopped = map[string]*time.Timer{}
	}
	var lapse *time.Timer
	lapse = time.AfterFunc(d, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.stopped[id] == lapse {
			delete(a.stopped, id)
		}
	})
	a.stopped[id] = lapse
}

// awaitTurn returns once no other actor is in its blackout, and the loads under way have ended. Further ones then give way to this actor.
func (a *arrivals) awaitTurn(ctx context.Context, id string) {
	othersRun := func() bool { return len(a.stopped) == 0 || len(a.stopped) == 1 && a.stopped[id] != nil }
	hold := func() { a.holdLocked(id, longestBlackout) }
	a.outwait(ctx, othersRun, hold)
	a.outwait(ctx, func() bool { return a.loads == 0 }, hold)
}

// blackout begins with a move's rebuild, whether or not that has waited for its turn.
func (a *arrivals) blackout(id string) (thawed func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.holdLocked(id, longestBlackout)
	mine := a.stopped[id]
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.stopped[id] == mine {
			a.holdLocked(id, answerTime)
		}
	}
}

// giveWay is the turn of any other load. It returns once no actor is in its blackout.
func (a *arrivals) giveWay(ctx context.Context) (done func()) {
	a.outwait(ctx, func() bool { return len(a.stopped) == 0 }, func() { a.loads++ })
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.loads--
	}
}

// outwait calls then once over reports true, or it has waited long enough. Both are called under the lock.
func (a *arrivals) outwait(ctx context.Context, over func() bool, then func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for began := time.Now(); !over() && time.Since(began) < longestBlackout && ctx.Err() == nil; {
		a.mu.Unlock()
		_ = timers.Sleep(ctx, 5*time.Millisecond)
		a.mu.Lock()
	}
	then()
}
