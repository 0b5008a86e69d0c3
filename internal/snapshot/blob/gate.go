package blob

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A lane admits between these numbers of calls at once.
	narrowest, widest = 2, 64
	// largeCall is the size from which a call takes a lane, where it holds up no small one.
	largeCall = 1 << 20
	// lookUp is how often a call that waits checks whether it still yields.
	lookUp = 250 * time.Millisecond
	// stuck is how long calls wait in a lane in which none succeeds.
	stuck = 45 * time.Second
)

// ErrOverloaded means that a call was refused without being sent.
var ErrOverloaded = errors.New("the store is overloaded or down: try again in a minute")

// A Gate keeps the transfers in one direction from swamping a slow store or link, where
// all would time out and begin again. It lets fewer run at once when they are slow or
// refused, gives each of those more time, and widens again when they are quick.
// Large uploads that are [Yielding] also give way to small calls, through a valve.
// The zero Gate is ready for use, and goroutines may share it.
type Gate struct {
	small, large, bulk lane
	valve              valve
}

// Retry is like the function [Retry], with each attempt waiting for its turn.
func (g *Gate) Retry(ctx context.Context, size int, call func(context.Context) error) error {
	l, asked := &g.bulk, time.Now()
	if size < largeCall {
		l = &g.small
	}
	return retry(ctx, func(scale time.Duration) (timedOut bool, err error) {
		began, stretch, err := l.enter(ctx, asked, func() bool { _, ok := yields(ctx); return l == &g.bulk && !ok })
		if errors.Is(err, errLeft) {
			l = &g.large
			began, stretch, err = l.enter(ctx, asked, func() bool { return false })
		}
		if err != nil {
			return false, err
		}
		transfer := transferTime(size)
		limit, held := max(scale, min(stretch, 4))*attemptTime+max(scale, min(stretch, 16))*transfer, time.Duration(0)
		if l == &g.bulk {
			timedOut, held, err = g.attemptPaced(ctx, limit, call)
		} else {
			timedOut, err = attempt(ctx, limit, call)
		}
		took := time.Since(began) - held
		if l == &g.small && ctx.Err() == nil && (timedOut || definite(err)) {
			g.valve.observe(size, took)
		}
		keep := 1.0
		if timedOut && ctx.Err() == nil {
			keep = 1.0 / 8
		} else if took > (attemptTime+transfer)/2 || slowDown(err) {
			keep = 1.0 / 2
		}
		g.bulk.confine(g.valve.width())
		l.leave(began, keep, definite(err))
		return timedOut, err
	})
}

// attemptPaced is attempt through the valve. The time for which that holds the call back does not count towards limit.
func (g *Gate) attemptPaced(ctx context.Context, limit time.Duration, call func(context.Context) error) (timedOut bool, held time.Duration, _ error) {
	var waited atomic.Int64
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	deadline, timer := time.Now().Add(limit), time.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	err := call(context.WithValue(ctx, paceKey{}, func(n int) time.Duration {
		least, ok := yields(ctx)
		if !ok {
			return 0
		}
		wait := g.valve.take(n, least)
		if wait > 0 {
			timer.Reset(time.Until(deadline) + time.Duration(waited.Add(int64(wait))))
		}
		return wait
	}))
	return ctx.Err() != nil, time.Duration(waited.Load()), err
}

type lane struct {
	mu sync.Mutex
	// closed is by how many calls it is narrower than widest, and confined by how many the valve would have it be.
	closed, confined    float64
	running             int
	waiting             []chan struct{}
	narrowed, succeeded time.Time
}

func (l *lane) confine(width float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.confined = widest - width
	l.admitLocked()
}

func (l *lane) width() float64 { return widest - l.closed }

// errLeft is why a call leaves a lane's queue for another.
var errLeft = errors.New("left the queue")

// enter waits for a turn, unless leave says otherwise. Stretch is how many times narrower than widest the lane then is.
func (l *lane) enter(ctx context.Context, asked time.Time, leave func() bool) (began time.Time, stretch time.Duration, err error) {
	if leave() {
		return began, 0, errLeft
	}
	turn := make(chan struct{})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, turn)
	l.admitLocked()
	for slices.Contains(l.waiting, turn) {
		wait := stuck - min(time.Since(asked), time.Since(l.succeeded))
		if err = context.Cause(ctx); err == nil && wait <= 0 {
			err = ErrOverloaded
		} else if err == nil && leave() {
			err = errLeft
		}
		if err != nil {
			l.waiting = slices.DeleteFunc(l.waiting, func(c chan struct{}) bool { return c == turn })
			return began, 0, err
		}
		l.mu.Unlock()
		select {
		case <-turn:
		case <-ctx.Done():
		case <-time.After(min(wait, lookUp)):
		}
		l.mu.Lock()
	}
	return time.Now(), time.Duration(widest / l.width()), nil
}

// leave ends a turn, and narrows the lane to the share keep of the calls that run.
func (l *lane) leave(began time.Time, keep float64, succeeded bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case keep < 1 && began.After(l.narrowed): // An earlier call says nothing of the present width.
		l.closed, l.narrowed = widest-max(min(l.width(), float64(l.running))*keep, narrowest), time.Now()
	case keep == 1 && succeeded:
		l.closed = max(l.closed-1/l.width(), 0)
	}
	if l.running--; succeeded {
		l.succeeded = time.Now()
	}
	l.admitLocked()
}

func (l *lane) admitLocked() {
	for ; len(l.waiting) > 0 && l.running < int(min(l.width(), widest-l.confined)); l.running++ {
		close(l.waiting[0])
		l.waiting = l.waiting[1:]
	}
}
