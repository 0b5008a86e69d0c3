package engine

import (
	"context"
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/policy"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A splice keeps its pipe locked while it waits for a socket. The worker's read or write of that pipe then
// sleeps whatever its flags, and not even SIGKILL ends it. Only interrupting the actor's call does.

const (
	// stuckAfter is how long the worker's use of a stream may take before the actor is interrupted for it.
	stuckAfter = 100 * time.Millisecond
	// streamsLimit is how long a stop waits for the worker to leave the streams.
	streamsLimit = 10 * time.Second
)

// shutStreams keeps the worker from the tree's streams, unless it fails. Precondition: the caller has the token.
func (t *Tree) shutStreams(ctx context.Context) error {
	empty := t.streams.shut()
	if chans.IsClosed(empty) {
		return nil
	}
	for began, wait := time.Now(), stuckAfter; ; wait *= 2 {
		select {
		case <-empty:
			return nil
		case <-ctx.Done():
			t.streams.open()
			return context.Cause(ctx)
		case <-time.After(wait):
		}
		if time.Since(began) > streamsLimit {
			t.streams.open()
			return fmt.Errorf("a command's input or output has been held up for %v: %w", streamsLimit, obstacle.Busy)
		}
		t.interrupt(ctx, empty)
	}
}

// interrupt stops the tree until over is closed, but only for a moment. If that fails, the caller tries again.
func (t *Tree) interrupt(ctx context.Context, over <-chan struct{}) {
	const moment = 10 * time.Millisecond
	p := &pause{tree: t, whole: true}
	if t.checkRunnable() != nil || p.stopWhole(ctx, t.describe(tracee.Options{Limit: policy.FirstLimit})) != nil {
		return
	}
	select {
	case <-over:
	case <-time.After(moment):
	}
	_ = p.release(false)
}

// dislodge returns once the worker has left the streams that it is using now, or cannot be made to.
func (t *Tree) dislodge() {
	select {
	case t.tracing <- struct{}{}:
	case <-t.ctx.Done():
		return
	}
	defer func() { <-t.tracing }()
	if t.shutStreams(t.ctx) == nil {
		t.streams.open()
	}
}

// closeStreams runs closing, which closes streams that init has let go of. The last close of a pipe's end waits for its lock too.
func (t *Tree) closeStreams(closing func()) {
	if t.streams.enter(t.ctx) == nil {
		defer t.streams.leave()
		defer time.AfterFunc(stuckAfter, t.dislodge).Stop()
	}
	closing()
}

// stopHoldingForks runs stop, which must call beginning just before it interrupts a thread, and
// keeps the worker from forking until allow.
//
// That hold is the whole worker's: a fork that waits for it makes every other actor's cut wait. So
// it begins only just before the first thread is interrupted, and is suspended for a stop that is slow.
func stopHoldingForks(stop func(beginning func()) (*pause, error)) (p *pause, allow func(), err error) {
	var lapse *time.Timer
	p, err = stop(func() {
		allow = fds.HoldForks()
		lapse = time.AfterFunc(policy.FirstLimit, allow)
	})
	switch held := lapse != nil && lapse.Stop(); {
	case err != nil && held:
		allow()
	case err == nil && !held:
		allow = fds.HoldForks()
	}
	return p, allow, err
}
