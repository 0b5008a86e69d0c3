package actor

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// This file keeps an instance's cuts going to its follower after a restart of its worker, which the store need not answer.

// storedFilesFile has [saver.savedFiles] as it was at the newest provisional cut.
const storedFilesFile = "stored-host-files.json"

const (
	// openPatience is how long a recovered instance waits for the store, before it goes on without.
	openPatience = 3 * time.Second
	// resumePatience bounds the wait for the store, which is asked for what cannot be read of a spool.
	resumePatience = 2 * time.Second
	// largeBacklog is the least for which a new worker spools its first cut, although the store answers.
	largeBacklog = 64 << 20
)

// resumeWithoutStore has a recovered instance saved from where its spool stands, if it is followed and its Open is late.
func (in *saver) resumeWithoutStore() {
	if in.recalled == 0 || timers.Sleep(in.ctx, openPatience) != nil || chans.Await(in.ctx, in.spool.followed) != nil {
		return
	}
	in.opening.Lock()
	defer in.opening.Unlock()
	if in.writer.Load() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(in.ctx, resumePatience)
	defer cancel()
	writer, err := in.host.repo.ResumeWriter(ctx, in.record.Ring, packstore.NewSpool(in.path(spoolDir)), in.recalled)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Info("an actor's follower gets no cut before the store answers", "actor", in.record.Spec.Name, "reason", err)
		}
		return
	}
	hashes, _ := statefile.Load[[]string](in.path(storedFilesFile)) // Without it, the store is asked.
	for _, hash := range hashes {
		in.savedFiles.Store(hash, true)
	}
	in.spool.inherited.Store(true)
	in.saveWith(writer)
}

// openSpool gives a new writer the instance's spool. The volume has forgotten the changes that an earlier worker has put there.
func (in *saver) openSpool(ctx context.Context, writer *snapshot.Writer) error {
	spool := packstore.NewSpool(in.path(spoolDir))
	err := writer.UseSpool(ctx, spool)
	if errors.Is(err, snapshot.ErrSpoolLost) {
		slog.Info("an actor's files are saved again in full", "actor", in.record.Spec.Name, "reason", err)
		if err = in.volume.Resave(ctx, true); err == nil {
			in.volume.ResaveUnlinked()
			spool.Clear()
		}
	}
	backlog, _ := writer.Backlog()
	in.spool.inherited.Store(backlog.StoredBytes >= largeBacklog)
	return err
}

// leaveToNextWorker is the last that the instance's goroutine does.
func (in *saver) leaveToNextWorker() {
	if errors.Is(in.Err(), ErrDetached) {
		in.remember()
	}
}

// remember lets the next worker take cuts while the store is down. It runs on the instance's goroutine.
func (in *saver) remember() {
	if in.feed.Followed() {
		in.noteStoredFiles()
		_ = in.writer.Load().Remember() // Otherwise that worker waits for the store.
	}
}

// noteStoredFiles tells the next worker which host files the store has. It runs on the instance's goroutine.
func (in *saver) noteStoredFiles() {
	var hashes []string
	for hash := range in.savedFiles.Range {
		hashes = append(hashes, hash.(string))
	}
	if slices.Sort(hashes); !slices.Equal(hashes, in.spool.storedFiles) && statefile.SaveUntilReboot(in.path(storedFilesFile), hashes) == nil {
		in.spool.storedFiles = hashes
	}
}
