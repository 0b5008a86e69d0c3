package restore

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/edf"
	"github.com/stet-run/stet/internal/base/page"
)

// A turn is about turnCost of a load's work. One that lasts for longestTurn waits for something else, and no longer counts.
const turnCost, longestTurn = time.Millisecond, 250 * time.Millisecond

// turns shares processors and the link among bulk loads, earliest deadline first. Goroutines may share it.
type turns struct {
	*edf.Queue
	// longest, unless it is zero, takes the place of longestTurn.
	longest time.Duration
}

// after returns the turns of a load that gives way to those which begin up to delay later.
// Each is due later than the last, so that a large load keeps no small one waiting.
func (q *turns) after(delay time.Duration) page.Turn {
	first, taken := time.Now().Add(delay), new(atomic.Int64)
	return func(ctx context.Context) func() {
		spent := time.Duration(taken.Add(1)) * turnCost
		if delay == 0 && spent < longestYield { // Hot memory lies in thousands of small pieces, and must stay ahead of files.
			spent /= longestYield / filesDelay
		}
		q.Acquire(ctx, first.Add(spent))
		release := sync.OnceFunc(q.Release)
		lapse := time.AfterFunc(cmp.Or(q.longest, longestTurn), release)
		return func() { lapse.Stop(); release() }
	}
}
