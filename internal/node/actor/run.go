package actor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/base/page"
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
)

// run is the instance's goroutine. It returns when the instance has ended.
func (in *Instance) run() {
	exited := make(chan int, 1)
	go in.watchProgram(exited)
	go in.watchParts()

	defer in.beginSaving()()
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
		select {
		case <-in.ctx.Done():
		case code := <-exited:
			in.cancel(in.recordExit(code))
		case task := <-in.tasks:
			task()
		case work := <-in.granted():
			work()
		}
	}
	in.end(nil)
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
		upload, err := writer.Upload(in.ctx, snapshot.Cut{At: time.Now(), Changes: changes})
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
