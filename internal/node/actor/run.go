package actor

import (
	"context"
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/outlog"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

const (
	// retryAfter is the longest wait after a checkpoint has failed for the first time.
	retryAfter = 500 * time.Millisecond
	// lastOutput is how long an exit waits for processes that still hold the program's output.
	lastOutput = 300 * time.Millisecond
)

// Open readies the instance to commit to head, which names it, and has it saved from then on.
// Only an instance that a new worker has found asks the store, so no outage leaves one that has just started without cuts.
// It returns [heads.ErrFenced] if the actor has been taken over, or if the head has lost commits of the instance.
func (in *saver) Open(ctx context.Context, head heads.Head) error {
	if in.writer.Load() != nil {
		return nil
	}
	ctx, cancel := in.bound(ctx)
	defer cancel()
	repo := in.warmCopy.OverRepo(in.host.repo)
	head.Ring = in.record.Ring
	writer, err := in.newWriter(ctx, repo, head)
	in.opening.Lock()
	defer in.opening.Unlock()
	if in.writer.Load() != nil { // It has gone on without the store meanwhile.
		return nil
	}
	if err == nil && in.awaitedBy(writer.Head()) {
		err = fmt.Errorf("generation %d: %w", in.recalled, blob.ErrNotFound)
	}
	if packstore.Lost(err) {
		writer, err = in.beginAnew(ctx, repo, head, err)
	}
	if err != nil {
		return err
	}
	if err := in.checkBase(ctx, writer.Head()); err != nil {
		return err
	}
	if err := in.openSpool(ctx, writer); err != nil {
		return err
	}
	in.saveWith(writer)
	return nil
}

// newWriter builds on the generation that the instance has just begun from, or else reads the head's.
func (in *saver) newWriter(ctx context.Context, repo *snapshot.Repo, head heads.Head) (*snapshot.Writer, error) {
	base := in.rebuiltFrom
	in.rebuiltFrom = nil
	if in.twin != nil { // The store has that cut in other packs.
		base = in.warmCopy.TakeStored(head.Latest().Manifest)
	}
	if base != nil && head.Latest().Manifest == in.record.Manifest {
		return repo.NewWriterOn(head, base)
	}
	writer, _, err := repo.NewWriter(ctx, head)
	return writer, err
}

// waitingForStore begins the last error of an instance whose swap gets no answer.
const waitingForStore = "waiting for the store: "

// saveWith starts the instance's goroutine.
func (in *saver) saveWith(writer *snapshot.Writer) {
	writer.Stalled = func(err error) {
		in.updateStatus(func(s *Status) { s.LastError = waitingForStore + err.Error() })
	}
	in.meter.open(writer.Head().Meter, in.record, in.path(meterFile))
	writer.Meter, writer.Beside = in.readMeter, in.besideCompaction()
	in.writer.Store(writer)
	in.beginSaving()
	in.running.Go(in.drive)
	in.running.Go(in.keepLimits)
}

// watchProgram keeps the program's output, and reports its exit once that is all kept.
func (in *Instance) watchProgram() {
	main := in.tree.Session(mainSession)
	if main == nil { // The actor has no program, and never exits.
		return
	}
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
	if in.awaitHeard() {
		in.exited <- code
	}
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
