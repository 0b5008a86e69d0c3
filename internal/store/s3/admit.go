package s3

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"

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
	// turnTime ends the turn of work that is still going on a node that does not lag. It is then waiting
	// for an election, a disk or its client, which should not hold up the writes of other groups.
	turnTime = time.Second
	// requestWait is how long a put or a listing waits for admission.
	requestWait = time.Second
)

// An admission lets work begin in the order of its arrival, a limited amount at a time. What waits costs
// no processor time, so an overloaded node does as much as a busy one. Goroutines may share it.
type admission struct {
	lag  func() time.Duration
	most int

	mu          sync.Mutex
	limit, used int
	adjusted    time.Time
	waiting     list.List // of channels, each closed when its turn begins
}

func newAdmission(perCore int, lag func() time.Duration) *admission {
	most := perCore * min(max(runtime.GOMAXPROCS(0), fewestCores), mostCores)
	return &admission{lag: lag, most: most, limit: most}
}

// enter waits for a turn, or fails with [catalog.ErrBusy] after maxWait.
func (a *admission) enter(ctx context.Context, maxWait time.Duration) (leave func(), _ error) {
	turn := make(chan struct{})
	var place *list.Element
	a.update(func() { place = a.waiting.PushBack(turn) })
	if !closed(turn) {
		select {
		case <-turn:
		case <-ctx.Done():
		case <-time.After(maxWait):
		}
		a.update(func() { a.waiting.Remove(place) })
		if !closed(turn) {
			return nil, catalog.ErrBusy
		}
	}
	t := &ticket{admission: a}
	a.update(func() { t.overdue = time.AfterFunc(turnTime, t.expire) })
	return func() { a.update(t.endLocked) }, nil
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// update applies a change, and begins the turns that then may.
func (a *admission) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
	if periods := int(min(time.Since(a.adjusted)/lag.Period, 64)); periods > 0 {
		a.adjusted = time.Now()
		if a.lag() > maxLag {
			a.limit = max(a.limit*3/4, fewestTurns)
		} else {
			a.limit = min(a.limit+periods*(a.limit/8), a.most)
		}
	}
	for ; a.used < a.limit && a.waiting.Len() > 0; a.used++ {
		close(a.waiting.Remove(a.waiting.Front()).(chan struct{}))
	}
}

// A ticket is a turn that has begun. Its admission's mutex guards it.
type ticket struct {
	*admission
	overdue *time.Timer // nil once it has ended
}

func (t *ticket) expire() {
	t.update(func() {
		if t.overdue != nil && t.lag() > maxLag {
			t.overdue.Reset(turnTime)
		} else {
			t.endLocked()
		}
	})
}

func (t *ticket) endLocked() {
	if t.overdue != nil {
		t.overdue.Stop()
		t.overdue = nil
		t.used--
	}
}
