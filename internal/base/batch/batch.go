// Package batch does one piece of work for all the callers who have asked for it while the last was under way.
//
// Unlike with singleflight, no caller gets the result of work that began before its call.
package batch

import (
	"context"
	"sync"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/panics"
)

// A Queue runs one batch at a time for each key. The zero value is ready. Goroutines may share it.
type Queue[Key comparable, Item, Result any] struct {
	// Most, unless it is zero, is how many items a batch may have.
	Most int

	mu sync.Mutex
	// batches has those of each key in order. The first is under way.
	batches map[Key][]*Batch[Item, Result]
}

// A Batch is the items of several callers, and then their one result.
type Batch[Item, Result any] struct {
	items  []Item
	work   func([]Item) (Result, error)
	done   chan struct{}
	result Result
	err    error
}

// Join adds an item to a batch that has not begun, and does not wait. The work of a batch is that of its first caller,
// and runs in a goroutine of its own.
func (q *Queue[Key, Item, Result]) Join(key Key, item Item, work func([]Item) (Result, error)) *Batch[Item, Result] {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting := q.batches[key]
	if last := len(waiting) - 1; last > 0 && len(waiting[last].items) != q.Most {
		waiting[last].items = append(waiting[last].items, item)
		return waiting[last]
	}
	if q.batches == nil {
		q.batches = map[Key][]*Batch[Item, Result]{}
	}
	b := &Batch[Item, Result]{items: []Item{item}, work: work, done: make(chan struct{})}
	q.batches[key] = append(waiting, b)
	if len(waiting) == 0 {
		go q.run(key, b)
	}
	return b
}

func (q *Queue[Key, Item, Result]) run(key Key, b *Batch[Item, Result]) {
	for ; b != nil; b = q.next(key) {
		b.err = panics.Catch(func() (err error) {
			b.result, err = b.work(b.items)
			return err
		})
		close(b.done)
	}
}

// next drops the batch that has ended, and returns the one that is under way from now on, or nil.
func (q *Queue[Key, Item, Result]) next(key Key) *Batch[Item, Result] {
	q.mu.Lock()
	defer q.mu.Unlock()
	rest := q.batches[key][1:]
	if len(rest) == 0 {
		delete(q.batches, key)
		return nil
	}
	q.batches[key] = rest
	return rest[0]
}

// Wait returns the batch's result, which its callers share. If ctx ends first, the work goes on.
func (b *Batch[Item, Result]) Wait(ctx context.Context) (result Result, _ error) {
	if err := chans.Await(ctx, b.done); err != nil {
		return result, err
	}
	return b.result, b.err
}

// A Shared is a [Queue] for work that takes no items.
type Shared[Result any] struct {
	queue Queue[struct{}, struct{}, Result]
}

// Join is like [Queue.Join].
func (s *Shared[Result]) Join(work func() (Result, error)) *Batch[struct{}, Result] {
	return s.queue.Join(struct{}{}, struct{}{}, func([]struct{}) (Result, error) { return work() })
}
