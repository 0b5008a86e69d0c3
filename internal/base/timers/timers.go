// Package timers keeps the deadlines of a state machine that has no clock of its own,
// and has a sleep that a context ends for the code around it.
package timers

import (
	"container/heap"
	"math"
	"time"
)

// Never is later than every deadline.
const Never time.Duration = math.MaxInt64

// A Queue holds at most one deadline for each key. The zero value is empty.
// The same calls always give the same order.
type Queue[K comparable] struct {
	heap  entries[K]
	byKey map[K]*entry[K]
}

// Set replaces the key's deadline. Never removes it.
func (q *Queue[K]) Set(key K, at time.Duration) {
	switch e := q.byKey[key]; {
	case e != nil && at == Never:
		heap.Remove(&q.heap, e.index)
		delete(q.byKey, key)
	case e != nil:
		e.at = at
		heap.Fix(&q.heap, e.index)
	case at != Never:
		if q.byKey == nil {
			q.byKey = map[K]*entry[K]{}
		}
		q.byKey[key] = &entry[K]{key: key, at: at}
		heap.Push(&q.heap, q.byKey[key])
	}
}

// Next returns the earliest deadline, or Never.
func (q *Queue[K]) Next() time.Duration {
	if len(q.heap) == 0 {
		return Never
	}
	return q.heap[0].at
}

// Pop removes the key with the earliest deadline, if that is not after now.
func (q *Queue[K]) Pop(now time.Duration) (key K, ok bool) {
	if q.Next() > now {
		return key, false
	}
	key = q.heap[0].key
	q.Set(key, Never)
	return key, true
}

type entry[K any] struct {
	key   K
	at    time.Duration
	index int
}

type entries[K any] []*entry[K]

func (h entries[K]) Len() int           { return len(h) }
func (h entries[K]) Less(i, j int) bool { return h[i].at < h[j].at }

func (h entries[K]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *entries[K]) Push(x any) {
	e := x.(*entry[K])
	e.index = len(*h)
	*h = append(*h, e)
}

func (h *entries[K]) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return e
}
