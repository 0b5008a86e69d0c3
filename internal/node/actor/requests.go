package actor

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// A waiter wants a cut that has not begun yet.
type waiter struct {
	label string
	reply chan saved
}

// requests are the waiters of one instance, oldest first. The zero value has none.
type requests struct {
	mu      sync.Mutex
	waiting []*waiter
	// arrived, unless nil, is closed for the next waiter.
	arrived chan struct{}
}

// urgent returns a channel that is closed once there is a waiter.
func (r *requests) urgent() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	urgent := make(chan struct{})
	if len(r.waiting) > 0 {
		close(urgent)
	} else {
		r.arrived = urgent
	}
	return urgent
}

func (r *requests) add(label string) *waiter {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := &waiter{label, make(chan saved, 1)}
	if r.waiting = append(r.waiting, w); r.arrived != nil {
		close(r.arrived)
		r.arrived = nil
	}
	return w
}

func (r *requests) withdraw(w *waiter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = slices.DeleteFunc(r.waiting, func(o *waiter) bool { return o == w })
}

// take returns all that one cut can answer: those who want no label, and the oldest who does.
// Labels that check refuses are answered at once.
func (r *requests) take(check func(label string) error) (label string, taken []*waiter, more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var left []*waiter
	for _, w := range r.waiting {
		if w.label != "" && label != "" {
			left = append(left, w)
			continue
		}
		if err := check(w.label); err != nil {
			w.reply <- saved{err: err}
			continue
		}
		label, taken = label+w.label, append(taken, w)
	}
	r.waiting = left
	return label, taken, len(left) > 0
}

// answer gives waiters the outcome of their checkpoint, unless it is to be taken again.
func (in *saver) answer(waiters []*waiter, result saved) {
	if !errors.Is(result.err, errSpoolFailed) {
		for _, w := range waiters {
			w.reply <- result
		}
		return
	}
	defer in.client().Ask()
	in.requests.mu.Lock()
	defer in.requests.mu.Unlock()
	in.requests.waiting = append(waiters, in.requests.waiting...)
}

// ask has a cut taken that begins after the call. The caller withdraws the waiter when it stops waiting.
func (in *saver) ask(label string) *waiter {
	w := in.requests.add(label)
	in.client().Ask()
	return w
}

// Checkpoint takes a cut that begins after the call, and returns its generation once
// that is committed. A label, if not empty, keeps the generation.
func (in *saver) Checkpoint(ctx context.Context, label string) (uint64, error) {
	in.host.repo.Packs.FreshLosses(ctx) // The commit then builds on nothing that the store knows to be lost.
	w := in.ask(label)
	defer in.requests.withdraw(w)
	select {
	case result := <-w.reply:
		return result.generation, result.err
	case <-in.ctx.Done():
		return 0, context.Cause(in.ctx)
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}
