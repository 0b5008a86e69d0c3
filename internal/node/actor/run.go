package actor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

const (
	// retryAfter is the longest wait after a checkpoint has failed for the first time.
	retryAfter = 500 * time.Millisecond
	// lastOutput is how long an exit waits for processes that still hold the program's output.
	lastOutput = 300 * time.Millisecond
	// Collection runs after this much time or this many uploaded bytes.
	sweepEvery, sweepBytes = time.Minute, 64 << 20
)

// run is the instance's goroutine. It returns when the instance has ended.
func (in *Instance) run() {
	exited := make(chan int, 1)
	go in.watchProgram(exited)
	go in.watchParts()
	go in.loadFiles()

	routine := newCadence(in.record.Spec.Interval, time.Now(), rand.Float64())
	var collect collector
	// A heavy routine checkpoint waits for its savings, and then for its turn.
	var funded <-chan struct{}
	var turn chan<- struct{}
	for in.ctx.Err() == nil {
		// On a slow store a routine checkpoint is always due, and would win half the draws below.
		select {
		case code := <-exited:
			in.cancel(in.recordExit(code))
			continue
		case task := <-in.tasks:
			task()
			continue
		default:
		}
		var due <-chan time.Time
		if in.record.Spec.Interval != spec.Never && funded == nil && turn == nil {
			due = time.After(time.Until(routine.next))
		}
		var waiters []chan<- saved
		release := func() {}
		select {
		case <-in.ctx.Done():
			continue
		case code := <-exited:
			in.cancel(in.recordExit(code))
			continue
		case task := <-in.tasks:
			task()
			continue
		case waiter := <-in.saves:
			waiters = append(waiters, waiter)
		case turn <- struct{}{}:
			release = func() { <-in.host.uplink.turn }
		case <-funded:
			funded, turn = nil, in.host.uplink.turn
			continue
		case <-due:
			if guess := in.guessSize(routine.size); in.host.uplink.heavy(guess) {
				funded = in.savings.await(guess)
				continue
			}
		}
		funded, turn, waiters = nil, nil, append(waiters, in.waitingSaves()...)

		began := time.Now()
		result := in.save(in.ctx, request{routine: len(waiters) == 0})
		release()
		for _, waiter := range waiters {
			waiter <- result
		}
		collect.after(in, result.size)
		if result.generation == 1 {
			result.size = 0 // The first has all the actor's data, and says nothing of the next.
		}
		if routine.observe(began, time.Now(), result.size, result.err); in.record.Spec.Interval != spec.Never {
			in.savings.aim(routine.size)
		}
	}
	in.end(nil)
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

// watchProgram keeps the program's output, and reports its exit once that is all kept.
func (in *Instance) watchProgram(exited chan<- int) {
	main := in.tree.Session(mainSession)
	main.Through(command.Spooled(in.logs))
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		if err := main.Copy(in.ctx, logWriter{in, outlog.Stdout}, logWriter{in, outlog.Stderr}); err != nil {
			in.cancel(fmt.Errorf("take the output: %w", err))
		}
	}()
	code, err := main.Wait(in.ctx)
	if err != nil {
		in.cancel(fmt.Errorf("wait for the program: %w", err))
		return
	}
	select {
	case <-drained:
	case <-time.After(lastOutput):
	}
	exited <- code
}

type logWriter struct {
	in     *Instance
	stream outlog.Stream
}

// Write ends the instance if the node's disk fails, so that no generation lacks output.
func (w logWriter) Write(p []byte) (int, error) {
	if err := w.in.logs.Append(w.stream, p); err != nil {
		w.in.cancel(fmt.Errorf("keep the output: %w", err))
		return 0, err
	}
	return len(p), nil
}

func (in *Instance) watchParts() {
	select {
	case <-in.ctx.Done():
	case <-in.sandbox.Done():
		in.cancel(errors.New("the sandbox was killed"))
	case <-in.volume.Failed():
		in.cancel(fmt.Errorf("the volume failed: %w", in.volume.Err()))
	}
}

// recordExit commits the program's output and exit code, and returns why the instance ends.
func (in *Instance) recordExit(code int) error {
	if err := in.volume.Err(); err != nil {
		return fmt.Errorf("the volume failed: %w", err) // The exit may be the node's doing.
	}
	if err := in.admit(func() { in.leaving = true }); err != nil { // Stops what the program left running.
		return err
	}
	reason := ""
	if kills, _ := in.sandbox.Cgroup().OOMKills(); kills > 0 {
		reason = ", after running out of memory"
	}
	in.event("exit", "exited with code %d%s", code, reason)
	for ; in.ctx.Err() == nil; _ = timers.Sleep(in.ctx, retryAfter) {
		writer := in.writer.Load()
		if writer == nil {
			continue
		}
		changes := []page.Change{in.logs.Mark().Change(outlog.LogSpace), in.events.Mark().Change(outlog.EventSpace)}
		upload, err := writer.Upload(in.ctx, snapshot.Cut{At: time.Now(), Changes: changes, Urgent: true})
		if err != nil {
			writer.Stalled(err)
			continue
		}
		if _, err := writer.Commit(in.ctx, upload, snapshot.CommitOptions{ExitCode: &code}); err != nil {
			return err
		}
		in.horizon.commit(last)
		return &ExitError{code}
	}
	return context.Cause(in.ctx)
}

// A collector sweeps an actor's objects now and then, beside its commits.
type collector struct {
	last     time.Time
	uploaded uint64
	finished chan struct{} // nil before the first sweep
}

func (c *collector) after(in *Instance, uploaded uint64) {
	c.uploaded += uploaded
	if uploaded == 0 || c.uploaded < sweepBytes && time.Since(c.last) < sweepEvery {
		return
	}
	if c.finished != nil {
		select {
		case <-c.finished:
		default:
			return
		}
	}
	finished := make(chan struct{})
	*c = collector{last: time.Now(), finished: finished}
	go func() {
		defer close(finished)
		if err := in.writer.Load().Sweep(in.ctx); err != nil && in.ctx.Err() == nil {
			slog.Warn("collection put off", "actor", in.record.Spec.Name, "error", err)
		}
	}()
}
