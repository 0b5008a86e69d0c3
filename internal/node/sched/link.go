package sched

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/edf"
	"github.com/stet-run/stet/internal/base/lull"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// ErrOverloaded means that a transfer was refused without being sent.
var ErrOverloaded = errors.New("the store is overloaded or down: try again in a minute")

// A Link is a [Window] in real time. It implements [blob.Link], and goroutines may share it.
type Link struct {
	// Departures, unless nil, holds all but small transfers back while they would queue ahead of a moving actor's. It is set before the first.
	Departures *lull.Gate

	mu        sync.Mutex
	window    *Window
	succeeded time.Time
}

// NewLink takes over a window.
func NewLink(w *Window) *Link { return &Link{window: w} }

// A ranker ranks the next transfer of a job.
type ranker func(*Transfer)

type rankerKey struct{}

// InBackground gives the lowest rank to the transfers made under the result, and to its frames at the compressors.
func InBackground(ctx context.Context) context.Context {
	return edf.WithDue(WithRank(ctx, Background), behindCuts)
}

// behindCuts is the deadline of a frame that gives way to cuts, though not for ever.
func behindCuts() time.Time { return time.Now().Add(patience) }

// WithRank gives a rank to the transfers made under the result.
func WithRank(ctx context.Context, rank Rank) context.Context {
	return context.WithValue(ctx, rankerKey{}, ranker(func(t *Transfer) { t.Rank = rank }))
}

// rank ranks a transfer by its job. One that has none, such as a page that an actor waits for, goes by its size.
func (t *Transfer) rank(ctx context.Context) {
	if rank, ok := ctx.Value(rankerKey{}).(ranker); ok {
		rank(t)
	} else if t.Size >= narrowest/2 {
		t.Rank = Large
	}
}

// Enter implements [blob.Link].
func (l *Link) Enter(ctx context.Context, size int) (grace time.Duration, leave func(blob.Result), err error) {
	turn := make(chan time.Duration, 1)
	t := &Transfer{Size: max(size, 1), Start: func() { turn <- l.window.Grace() }}
	t.rank(ctx)
	l.update(func() { l.window.Add(t) })
	var review <-chan time.Time
	if t.Rank == Followed {
		review = time.Tick(time.Second)
	}
	for stuckAt := time.After(stuck); err == nil; {
		select {
		case <-review: // Somebody may have begun to wait for its commit.
			now := Transfer{Size: t.Size}
			now.rank(ctx)
			l.update(func() {
				if now.Rank != t.Rank && l.window.Withdraw(t) {
					t.Rank, t.Due = now.Rank, now.Due
					l.window.Add(t)
				}
			})
		case grace = <-turn:
			passed := l.giveWay(ctx, t)
			began := time.Now()
			return grace, func(result blob.Result) {
				passed()
				l.leave(t, time.Since(began), result)
			}, nil
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-stuckAt:
			var wait time.Duration
			l.update(func() { wait = stuck - time.Since(l.succeeded) })
			stuckAt = time.After(wait)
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

func (l *Link) giveWay(ctx context.Context, t *Transfer) (done func()) {
	l.mu.Lock()
	queues := l.window.Queues()
	l.mu.Unlock()
	if l.Departures == nil || t.Rank == Small || !queues {
		return func() {}
	}
	return l.Departures.Pass(ctx)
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
