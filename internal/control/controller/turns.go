package controller

import (
	"context"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
)

// turns lets one caller at a time have each key. The zero value is ready.
type turns struct{ held sync.Map }

// take waits for the key. The caller must call end.
func (t *turns) take(ctx context.Context, key string) (end func(), err error) {
	mine := make(chan struct{})
	for {
		other, taken := t.held.LoadOrStore(key, mine)
		if !taken {
			return func() { t.held.Delete(key); close(mine) }, nil
		}
		if err := await(ctx, other.(chan struct{})); err != nil {
			return nil, err
		}
	}
}

// A change that a user makes to a head leaves it alone for a time afterwards, so that a steady stream of them cannot keep a
// worker from swapping it: briefly if the actor runs, and for longer while it is on its way to a worker.
const restRunning, restStarting = 20 * time.Millisecond, 250 * time.Millisecond

// takeHead waits for the turn to change an actor's head. The caller must call end.
func (t *term) takeHead(ctx context.Context, id string) (end func(), err error) {
	next, err := t.headTurns.take(ctx, id)
	return func() {
		var v placement.View
		t.look(func(now time.Duration) { v, _ = t.sched.View(now, id) })
		switch v.State {
		case placement.StateRunning:
			time.AfterFunc(restRunning, next)
		case placement.StateStarting, placement.StateMoving, placement.StateUnreachable:
			time.AfterFunc(restStarting, next)
		default:
			next()
		}
	}, err
}
