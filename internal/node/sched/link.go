package sched

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// ErrOverloaded means that a transfer was refused without being sent.
var ErrOverloaded = errors.New("the store is overloaded or down: try again in a minute")

// A Link is a [Window] in real time. It implements [blob.Link], and goroutines may share it.
type Link struct {
	mu        sync.Mutex
	window    *Window
	succeeded time.Time
}

// NewLink takes over a window.
func NewLink(w *Window) *Link { return &Link{window: w} }

// A ranker ranks the next transfer of a job.
type ranker func(size int) Rank

type rankerKey struct{}

// InBackground gives the lowest rank to the transfers made under the result.
func InBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, rankerKey{}, ranker(func(int) Rank { return Background }))
}

// rankOf ranks a transfer by its job. One that has none, such as a page that an actor waits for, goes by its size.
func rankOf(ctx context.Context, size int) Rank {
	if rank, ok := ctx.Value(rankerKey{}).(ranker); ok {
		return rank(size)
	}
	if size < narrowest/2 {
		return Small
	}
	return Large
}

// Enter implements [blob.Link].
func (l *Link) Enter(ctx context.Context, size int) (grace time.Duration, leave func(blob.Result), err error) {
	turn := make(chan time.Duration, 1)
	t := &Transfer{Rank: rankOf(ctx, size), Size: max(size, 1), Start: func() { turn <- l.window.Grace() }}
	l.update(func() { l.window.Add(t) })
	for wait := stuck; err == nil; {
		select {
		case grace = <-turn:
			began := time.Now()
			return grace, func(result blob.Result) { l.leave(t, time.Since(began), result) }, nil
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-time.After(wait):
			l.update(func() { wait = stuck - time.Since(l.succeeded) })
			if wait <= 0 {
				err = ErrOverloaded
			}
		}
	}
	l.update(func() {
		if !l.window.Withdraw(t) {
			l.window.Drop(t)
		}
	})
	return 0, nil, err
}

func (l *Link) leave(t *Transfer, took time.Duration, result blob.Result) {
	l.update(func() {
		if result == blob.Answered {
			l.succeeded = time.Now()
		}
		if result == blob.Broken {
			l.window.Drop(t)
		} else {
			l.window.Done(t, took, result == blob.Overloaded)
		}
	})
}

// update applies a change, and starts the transfers that then may.
func (l *Link) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	for t := l.window.Next(); t != nil; t = l.window.Next() {
		t.Start()
	}
}

// PackSize implements [blob.Link].
func (l *Link) PackSize() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.window.PackSize()
}

func (l *Link) uplink() Uplink {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.window.Uplink()
}
