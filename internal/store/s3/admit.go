package s3

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/lag"
)

const (
	// For each of its processors, within these bounds, a node works on at most so many commits and so many
	// puts and listings. That is enough to share syncs and to ride out a peer's death.
	commitsPerCore, requestsPerCore = 128, 32
	fewestCores, mostCores          = 2, 8
	// While its goroutines wait longer than maxLag for a processor, those numbers shrink, down to fewestTurns.
	// So Raft's heartbeats and the pings get through, however little of its processors the node really has.
	maxLag      = 75 * time.Millisecond
	fewestTurns = 8
	// Work that is still going after turnTime, on a node that does not lag, is waiting for an election, a disk or its client.
	// It then stops counting, so that it does not hold up the writes of other groups.
	turnTime = time.Second
	// A commit waits for no client, so late ones mean a slow store. No more of them stop counting than the
	// limit, and as they end that shrinks, down to slowTurns. A slow disk needs that many to share its syncs.
	slowTurns = 64
	// requestWait is how long a put or a listing waits for admission.
	requestWait = time.Second
	// Workers' listings ask mostSwept groups at a time, and all others mostListed. In a larger store, one and three ask all.
	mostSwept, mostListed = 256, 768
)

// admitListing waits for a listing's turn, or fails with [catalog.ErrBusy]. While the node lags, workers' go one at a time.
func (q *request) admitListing() (leave func(), _ error) {
	seats, _ := q.backend.Hints()
	budget, groups := q.listings, int64(min(len(seats), mostSwept))
	if q.worker != "" {
		if budget = q.sweeps; q.backend.Lag() > maxLag {
			groups = mostSwept
		}
	}
	ctx, cancel := context.WithTimeout(q.ctx, requestWait)
	defer cancel()
	if budget.Acquire(ctx, groups) != nil {
		return nil, catalog.ErrBusy
	}
	return func() { budget.Release(groups) }, nil
}

// An admission lets work begin in the order of its arrival, a limited amount at a time. What waits costs
// no processor time, so an overloaded node does as much as a busy one. Goroutines may share it.
type admission struct {
	lag  func() time.Duration
	most int
	// local says that the work depends on nothing but the store.
	local bool

	mu sync.Mutex
	// used counts the turns, and excused the work that is going on after its turn.
	limit, used, excused int
	// slow says that local work has ended late since the limit was adjusted.
	slow     bool
	adjusted time.Time
	waiting  list.List // of channels, each closed when its turn begins
}

func newAdmission(perCore int, local bool, lag func() time.Duration) *admission {
	most := perCore * min(max(runtime.GOMAXPROCS(0), fewestCores), mostCores)
	return &admission{lag: lag, most: most, local: local, limit: most}
}

// enter waits for a turn, or fails with [catalog.ErrBusy] after maxWait.
func (a *admission) enter(ctx context.Context, maxWait time.Duration) (leave func(), _ error) {
	turn := make(chan struct{})
	var place *list.Element
	a.update(func() { place = a.waiting.PushBack(turn) })
	if !chans.IsClosed(turn) {
		select {
		case <-turn:
		case <-ctx.Done():
		case <-time.After(maxWait):
		}
		a.update(func() { a.waiting.Remove(place) })
		if !chans.IsClosed(turn) {
			return nil, catalog.ErrBusy
		}
	}
	t := &ticket{admission: a, began: time.Now()}
	a.update(func() { t.overdue = time.AfterFunc(turnTime, t.expire) })
	return func() { a.update(t.endLocked) }, nil
}

// update applies a change, and begins the turns that then may.
func (a *admission) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
	if periods := int(min(time.Since(a.adjusted)/lag.Period, 64)); periods > 0 {
		a.adjusted = time.Now()
		switch {
		case a.lag() > maxLag:
			a.limit = max(a.limit*3/4, fewestTurns)
		case a.slow && a.limit >= slowTurns:
			a.limit = max(a.limit*3/4, slowTurns)
		case a.excused == 0 || !a.local || a.limit < slowTurns:
			a.limit = min(a.limit+periods*(a.limit/8), a.most)
		}
		a.slow = false
	}
	for ; a.used < a.limit && a.waiting.Len() > 0; a.used++ {
		close(a.waiting.Remove(a.waiting.Front()).(chan struct{}))
	}
}

// A ticket is work that has been admitted. Its admission's mutex guards it.
type ticket struct {
	*admission
	began   time.Time
	overdue *time.Timer // nil once its turn is over
}

func (t *ticket) expire() {
	t.update(func() {
		switch {
		case t.overdue == nil:
		case t.lag() > maxLag || t.local && t.excused >= t.limit:
			t.overdue.Reset(turnTime)
		default:
			t.overdue, t.used, t.excused = nil, t.used-1, t.excused+1
		}
	})
}

func (t *ticket) endLocked() {
	t.slow = t.slow || t.local && time.Since(t.began) > turnTime
	if t.overdue == nil {
		t.excused--
		return
	}
	t.overdue.Stop()
	t.overdue, t.used = nil, t.used-1
}
