package actor

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// This file keeps an instance's cuts going to its follower after a restart of its worker, which the store need not answer.

// storedFilesFile has [saver.savedFiles] as it was at the newest provisional cut.
const storedFilesFile = "stored-host-files.json"

// resumePatience bounds the wait for the store, which is asked for what cannot be read of a spool.
const resumePatience = 2 * time.Second

// resumeOnceFollowed is for a recovered instance, whose Open waits for the store.
func (in *saver) resumeOnceFollowed() {
	select {
	case <-in.lead.followed:
		in.resumeAhead(nil)
	case <-in.ctx.Done():
	}
}

// resumeAhead has a recovered instance saved from where its spool stands, if it can be, and reports whether it is. Head may be nil.
// Only the first call decides.
func (in *saver) resumeAhead(head *heads.Head) bool {
	in.lead.resuming.Do(func() {
		if in.recalled == 0 {
			return
		}
		ctx, cancel := context.WithTimeout(in.ctx, resumePatience)
		defer cancel()
		writer, err := in.host.repo.WithCache(in.cache()).ResumeWriter(ctx, in.record.Ring, packstore.NewSpool(in.path(spoolDir)), head)
		if err != nil || writer.Head().Generation != in.recalled {
			if !errors.Is(err, fs.ErrNotExist) {
				slog.Info("an actor's follower gets no cut before its next commit", "actor", in.record.Spec.Name, "reason", err)
			}
			return
		}
		hashes, _ := statefile.Load[[]string](in.path(storedFilesFile)) // Without it, the store is asked.
		for _, hash := range hashes {
			in.savedFiles.Store(hash, true)
		}
		in.lead.inherited.Store(true)
		in.saveWith(writer)
	})
	return in.writer.Load() != nil
}

// noteStoredFiles tells the next worker which host files the store has. It runs on the instance's goroutine.
func (in *saver) noteStoredFiles() {
	var hashes []string
	for hash := range in.savedFiles.Range {
		hashes = append(hashes, hash.(string))
	}
	if slices.Sort(hashes); !slices.Equal(hashes, in.lead.storedFiles) && statefile.Save(in.path(storedFilesFile), hashes) == nil {
		in.lead.storedFiles = hashes
	}
}
