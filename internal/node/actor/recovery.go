package actor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/fsck"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// This file deals with a recovery of the store, which may have fenced an instance or lost what it had saved.
// Every commit finds that out by itself. The watch is for instances that would not commit soon, and for losses without a recovery.

const recoveryPoll = 3 * time.Second

// recoveries is what a host has heard of them. The zero value has heard of none.
type recoveries struct {
	mu   sync.Mutex
	last string
	news chan struct{}
}

// latest returns the last one's name, and a channel that the next closes.
func (r *recoveries) latest() (string, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.news == nil {
		r.news = make(chan struct{})
	}
	return r.last, r.news
}

func (r *recoveries) note(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if name != r.last && r.news != nil {
		close(r.news)
		r.news = nil
	}
	r.last = name
}

// watchRecoveries returns when the host is closed.
func (h *Host) watchRecoveries() {
	for timers.Sleep(h.ctx, recoveryPoll) == nil {
		ctx, cancel := context.WithTimeout(h.ctx, 2*recoveryPoll)
		if name, err := h.repo.Recovery.Last(ctx); err == nil {
			h.recoveries.note(name + h.repo.Packs.FreshLosses(ctx))
		}
		cancel()
	}
}

// outliveRecoveries ends the instance if one has fenced it, and has it saved if one has damaged its last generation.
func (in *saver) outliveRecoveries() {
	for first := true; in.ctx.Err() == nil; first = false {
		name, news := in.host.recoveries.latest()
		if name != "" || !first {
			_ = retry.Do(in.ctx, time.Second, time.Minute, in.outliveRecovery) // It fails only as the instance ends.
		}
		select {
		case <-news:
		case <-in.ctx.Done():
		}
	}
}

// audit is the machine's step of that name.
func (in *saver) audit() (whole bool, _ error) {
	writer := in.writer.Load()
	whole, err := writer.Audit(in.ctx)
	in.endIfFenced(err)
	if _, ahead := writer.Backlog(); ahead && !writer.MaySpool() { // No cut of its follower's counts before the next commit.
		in.feed.Void()
		return false, err
	}
	return whole, err
}

func (in *saver) outliveRecovery() error {
	audited := make(chan save.Result, 1)
	in.tell(func(m *save.Machine) { m.Audit(func(r save.Result) { audited <- r }) })
	var result save.Result
	select {
	case result = <-audited:
	case <-in.ctx.Done():
		return nil
	}
	writer, whole, err := in.writer.Load(), result.Whole, result.Err
	if err == nil && whole && in.host.repo.Heads.InDoubt(in.ctx, writer.Head()) {
		var report fsck.Report
		report, err = fsck.New(in.host.repo.Packs, engine.HostFilesOf).Survey(in.ctx, in.ID())
		whole = !report.Stuck
	}
	if err != nil || whole {
		return err
	}
	in.keptCut.Store(0)
	_, err = in.Checkpoint(in.ctx, "")
	return err
}

// beginAnew returns a writer that builds on nothing, for an instance that has outlived its worker and whose last generation a
// recovery has lost. Its next cut holds all of it. If that cannot be, its status says so.
func (in *saver) beginAnew(ctx context.Context, repo *snapshot.Repo, head heads.Head, loss error) (*snapshot.Writer, error) {
	writer, err := repo.NewWriterOfAll(ctx, head)
	switch {
	case err != nil:
		return nil, err
	case in.recalled == 0 || !repo.Heads.InDoubt(ctx, writer.Head()): // The given head may be from before the recovery.
		err = loss
	case !in.takeSharedFiles(ctx):
		err = fmt.Errorf("%w, and not all of its files have been fetched", loss)
	default:
		err = in.volume.Resave(ctx, in.record.Spec.Image != "")
	}
	if err != nil {
		in.updateStatus(func(s *Status) { s.LastError = "it is not being saved: " + err.Error() })
		return nil, err
	}
	in.volume.ResaveUnlinked() // A new worker saves memory and logs in full anyway.
	return writer, nil
}

// takeSharedFiles reports whether the volume has all its blocks, once a fork has copied those that it shares. The copying outlasts ctx.
func (in *saver) takeSharedFiles(ctx context.Context) bool {
	const patience = time.Minute // The worker's copy may lack what the store has lost.
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if in.record.SharesFiles && in.volume.Hurry(in.ctx) == nil {
		in.volume.AwaitLocal(ctx)
	}
	return !in.volume.Fetching()
}

// resave has the next cut hold in full those spaces of a failed one that err says the store has lost pages of.
// Memory names the engine's. A fork first copies the blocks that it shares, and waits for that while ctx lasts.
// Precondition: it runs on the instance's goroutine, or in a departure.
func (in *saver) resave(ctx context.Context, err error, changes []page.Change, memory []string) {
	lost, ok := errors.AsType[*snapshot.LostError](err)
	if !ok {
		return
	}
	in.event("refusal", "%v: saving that again", lost)
	if slices.ContainsFunc(lost.Spaces, func(name string) bool { return slices.Contains(memory, name) }) {
		in.tree.Forget()
	}
	for _, c := range changes {
		mark, isLog := c.Data.(outlog.Mark)
		switch {
		case !slices.Contains(lost.Spaces, c.Space):
		case isLog:
			mark.Resave()
		case c.Space == volume.HistorySpace:
			in.historyLost = true
		case c.Space == volume.UnlinkedSpace:
			in.volume.ResaveUnlinked()
		case c.Space == volume.Space:
			in.takeSharedFiles(ctx) // Until it has those blocks its cuts fail as this one has.
			if err := in.volume.Resave(in.ctx, false); err != nil {
				slog.Warn("an actor's files stay unsaved", "actor", in.record.Spec.Name, "error", err)
			}
		}
	}
}
