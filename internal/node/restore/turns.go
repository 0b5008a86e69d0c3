package restore

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

// A turn is about turnCost of a load's work. One that lasts for longestTurn waits for something else, and no longer counts.
const turnCost, longestTurn = time.Millisecond, 250 * time.Millisecond

// turns shares processors and the link among bulk loads, earliest deadline first. Goroutines may share it.
type turns struct {
	// longest, unless it is zero, takes the place of longestTurn.
	longest time.Duration

	mu      sync.Mutex
	free    int
	waiting []*turn // in order
}

type turn struct {
	due     time.Time
	granted chan struct{}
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
		q.await(ctx, first.Add(spent))
		release := sync.OnceFunc(func() { q.update(func() { q.free++ }) })
		lapse := time.AfterFunc(cmp.Or(q.longest, longestTurn), release)
		return func() { lapse.Stop(); release() }
	}
}

// await takes a turn, at the latest when ctx ends.
func (q *turns) await(ctx context.Context, due time.Time) {
	t := &turn{due, make(chan struct{})}
	q.update(func() {
		at := sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].due.After(due) })
		q.waiting = slices.Insert(q.waiting, at, t)
	})
	select {
	case <-t.granted:
	case <-ctx.Done():
		q.update(func() {
			if at := slices.Index(q.waiting, t); at >= 0 {
				q.waiting, q.free = slices.Delete(q.waiting, at, at+1), q.free-1
			}
		})
	}
}

// update applies a change, and grants the turns that are then free.
func (q *turns) update(change func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for change(); q.free > 0 && len(q.waiting) > 0; q.free-- {
		close(q.waiting[0].granted)
		q.waiting = q.waiting[1:]
	}
}
