// Package edf gives a fixed number of turns to those who wait for one, earliest deadline first.
package edf

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// A Queue is a semaphore whose waiters have an order. Goroutines may share it.
type Queue struct {
	mu      sync.Mutex
	free    int
	waiting []*waiter // in order
}

type waiter struct {
	due     time.Time
	granted chan struct{}
}

// New returns a queue with so many turns.
func New(turns int) *Queue { return &Queue{free: turns} }

// Acquire takes a turn, at the latest when ctx ends. Equal deadlines are served in the order of their arrival. Release must always follow.
func (q *Queue) Acquire(ctx context.Context, due time.Time) {
	w := &waiter{due, make(chan struct{})}
	q.update(func() {
		at := sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].due.After(due) })
		q.waiting = slices.Insert(q.waiting, at, w)
	})
	select {
	case <-w.granted:
	case <-ctx.Done():
		q.update(func() {
			if at := slices.Index(q.waiting, w); at >= 0 {
				q.waiting, q.free = slices.Delete(q.waiting, at, at+1), q.free-1
			}
		})
	}
}

// Release gives a turn back.
func (q *Queue) Release() { q.update(func() { q.free++ }) }

// Free returns the number of turns that nobody has.
func (q *Queue) Free() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.free
}

// update applies a change, and grants the turns that are then free.
func (q *Queue) update(change func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for change(); q.free > 0 && len(q.waiting) > 0; q.free-- {
		close(q.waiting[0].granted)
		q.waiting = q.waiting[1:]
	}
}

type dueKey struct{}

// WithDue has the work under the result ranked by what due returns at each turn. The zero time comes first.
func WithDue(ctx context.Context, due func() time.Time) context.Context {
	return context.WithValue(ctx, dueKey{}, due)
}

// Due returns the deadline of the work under ctx. Work that has not been ranked is due now.
func Due(ctx context.Context) time.Time {
	if due, ok := ctx.Value(dueKey{}).(func() time.Time); ok {
		return due()
	}
	return time.Now()
}
