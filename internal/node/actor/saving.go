package actor

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
)

// saving is the part of an instance that decides when it is saved.
type saving struct {
	work  chan func()
	saves chan chan<- saved
	// hurried counts the handovers that wait, and lifts the bandwidth limit for them.
	hurried atomic.Int32
	// flushLimit bounds the flush in a pause. Only the instance's goroutine uses it.
	flushLimit time.Duration
	// compacted is when a checkpoint last had the chance. Only the instance's goroutine uses it.
	compacted time.Time
	// lastSize is what the last checkpoint stored. Only that goroutine uses it too.
	lastSize uint64
	savings  savings
}

// initSaving prepares a new instance. Precondition: its host and ctx are set.
func (in *Instance) initSaving() {
	in.work, in.saves, in.flushLimit, in.compacted = make(chan func()), make(chan chan<- saved), usualFlush, time.Now()
	in.savings.link, in.savings.ctx = in.host.uplink, in.ctx
}

// beginSaving has a running instance saved, loaded and collected until it ends, when the caller calls end.
func (in *Instance) beginSaving() (end func()) {
	go in.loadFiles()
	go in.schedule()
	go in.collect()
	return func() {}
}

// granted delivers checkpoints, which the instance's goroutine must run while the actor is running.
func (in *Instance) granted() <-chan func() { return in.work }

// hurry puts the instance's checkpoints outside the byte budget until done is called.
func (in *Instance) hurry() (done func()) {
	in.hurried.Add(1)
	return func() { in.hurried.Add(-1) }
}

func (in *Instance) schedule() {
	routine := newCadence(in.record.Spec.Interval, time.Now(), rand.Float64())
	// A heavy routine checkpoint waits for its savings, and then for its turn.
	var funded <-chan struct{}
	var turn chan<- struct{}
	for {
		var due <-chan time.Time
		if in.record.Spec.Interval != spec.Never && funded == nil && turn == nil {
			due = time.After(time.Until(routine.next))
		}
		var waiters []chan<- saved
		release := func() {}
		select {
		case <-in.ctx.Done():
			return
		case waiter := <-in.saves:
			waiters = append(waiters, waiter)
		case turn <- struct{}{}:
			release = func() { <-in.host.uplink.turn }
		case <-funded:
			funded, turn = nil, in.host.uplink.turn
			continue
		case <-due:
			var guess uint64
			in.runGranted(func() { guess = in.guessSize(routine.size) })
			if in.host.uplink.heavy(guess) {
				funded = in.savings.await(guess)
				continue
			}
		}
		funded, turn = nil, nil
		var result saved
		var began time.Time
		if !in.runGranted(func() {
			waiters, began = append(waiters, in.waitingSaves()...), time.Now()
			result = in.save(in.ctx, request{routine: len(waiters) == 0})
		}) {
			result.err = context.Cause(in.ctx)
		}
		release()
		for _, waiter := range waiters {
			waiter <- result
		}
		if result.generation == 1 {
			result.size = 0 // The first has all the actor's data, and says nothing of the next.
		}
		if routine.observe(began, time.Now(), result.size, result.err); in.record.Spec.Interval != spec.Never {
			in.savings.aim(routine.size)
		}
	}
}

// runGranted has the instance's goroutine run work, and reports whether it did.
func (in *Instance) runGranted(work func()) bool {
	done := make(chan struct{})
	select {
	case in.work <- func() { defer close(done); work() }:
		<-done
		return true
	case <-in.ctx.Done():
		return false
	}
}

// guessSize returns about what a checkpoint would upload, given what the last did. It tells a hot actor
// from one that had a burst. The second must not wait: it would gather enough changes to have to wait again.
func (in *Instance) guessSize(last uint64) uint64 {
	if !in.host.uplink.heavy(last) {
		return last
	}
	files, err := in.volume.Dirty(in.ctx)
	if err != nil {
		return last
	}
	return (files + in.tree.Dirty()) / 2 // Most data shrinks to half.
}

// waitingSaves takes all requests that the next cut can answer.
func (in *Instance) waitingSaves() (waiters []chan<- saved) {
	for {
		select {
		case waiter := <-in.saves:
			waiters = append(waiters, waiter)
		default:
			return waiters
		}
	}
}

// collect has the actor's objects collected. After a restart of the worker, the writer comes with the new lease.
func (in *Instance) collect() {
	for in.writer.Load() == nil {
		if timers.Sleep(in.ctx, time.Second) != nil {
			return
		}
	}
	in.writer.Load().Collect(in.ctx, in.held)
}

// held returns the generations that the instance still reads.
func (in *Instance) held() []uint64 {
	if in.volume.Fetching() {
		return []uint64{in.record.RestoredFrom}
	}
	return nil
}
