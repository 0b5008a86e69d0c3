package worker

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// flushAll outlasts an outage of the store, as the exit's commit would. Durable bytes that are left for
// after that commit outlive no restart and no death, so only those of an actor that cannot be saved are.
func (l *lives) flushAll(ctx context.Context, r *running) {
	const outages = 3 // What the program has left running may have bytes held at every look.
	if in, ok := r.Instance.(cutter); ok {
		defer in.AwaitReceipts(ctx)
	}
	defer func() {
		if ctx.Err() == nil {
			r.withNetNS("look for the unsent bytes of an exited actor", r.connections.GiveUp)
		}
	}()
	r.flush(ctx)
	for range outages {
		if r.connections.Overdue() == nil {
			return
		}
		for !l.storeAnswers(ctx, r.ID()) && r.ctx.Err() == nil && timers.Sleep(ctx, saveAgain) == nil {
		}
		_, err := r.Checkpoint(ctx, "")
		if _, unsavable := errors.AsType[*life.CaptureError](err); unsavable || ctx.Err() != nil || r.ctx.Err() != nil {
			return
		}
		r.flush(ctx)
	}
}

func (l *lives) storeAnswers(ctx context.Context, id string) bool {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, err := l.worker.repo.Heads.Get(ctx, id)
	return err == nil || errors.Is(err, heads.ErrNotFound)
}

// asideTime bounds the keeping of an actor's files at a forced stop. The leader waits 12 s for its end.
const asideTime = 8 * time.Second

// setFilesAside does not wait for a store that is silent.
func (l *lives) setFilesAside(r *running) {
	ctx, cancel := context.WithTimeout(l.worker.ctx, asideTime)
	defer cancel()
	brief, cancelBrief := context.WithTimeout(ctx, asideTime/4)
	defer cancelBrief()
	if in, ok := r.Instance.(cutter); ok && l.storeAnswers(brief, r.ID()) {
		if err := in.SetFilesAside(ctx, asideTime/2); err != nil {
			slog.Warn("the last files of an actor that is ended unsaved may be lost", "actor", r.ID(), "error", err)
		}
	}
}

// recordExit commits a program's exit, and then sends the durable replies that no checkpoint had let through.
func (r *running) recordExit(ctx context.Context, commit func() error) error {
	overdue := r.connections.Overdue()
	if err := commit(); err != nil || overdue == nil {
		return err
	}
	r.withNetNS("send the last replies of an exited actor", func(netns *os.File) error { return overdue.Flush(ctx, netns) })
	return nil
}
