package restore

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// A move's last cut reaches the target within lastCutTime of its last round, and the actor answers within answerTime of its rebuild.
	lastCutTime, answerTime = 150 * time.Millisecond, 150 * time.Millisecond
	// Nothing gives way to a blackout for longer than this.
	longestBlackout = 800 * time.Millisecond
)

// arrivals leaves the processors to an actor that stands still in a move to this worker. Its blackout is mostly the filling
// of memory, so two at once both take twice as long. See journal/warm-moves.md. Goroutines may share it.
type arrivals struct {
	// stopped counts the actors that are being rebuilt, or have yet to answer.
	stopped atomic.Int32

	mu sync.Mutex
	// next has just ended a round, and may be stopped until its turn lapses.
	next   string
	lapses time.Time
}

// blackout begins with a move's rebuild.
func (a *arrivals) blackout() (rebuilt func()) {
	a.stopped.Add(1)
	end := sync.OnceFunc(func() { a.stopped.Add(-1) })
	time.AfterFunc(longestBlackout, end)
	return func() { time.AfterFunc(answerTime, end) }
}

// giveWay returns once no actor is in its blackout.
func (a *arrivals) giveWay(ctx context.Context) {
	outwait(ctx, func() bool { return a.stopped.Load() == 0 })
}

// awaitTurn ends a round of an actor's move once no other is in its blackout, or about to be.
func (a *arrivals) awaitTurn(ctx context.Context, id string) {
	outwait(ctx, func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.stopped.Load() > 0 || a.next != id && time.Now().Before(a.lapses) {
			return false
		}
		a.next, a.lapses = id, time.Now().Add(lastCutTime)
		return true
	})
}

func outwait(ctx context.Context, over func() bool) {
	for began := time.Now(); !over() && time.Since(began) < longestBlackout && ctx.Err() == nil; {
		_ = timers.Sleep(ctx, 5*time.Millisecond)
	}
}
