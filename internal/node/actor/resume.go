package actor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/snapshot"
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
	case <-in.spool.followed:
		in.resumeAhead(nil)
	case <-in.ctx.Done():
	}
}

// resumeAhead has a recovered instance saved from where its spool stands, if it can be, and reports whether it is. Head may be nil.
// Only the first call decides.
func (in *saver) resumeAhead(head *heads.Head) bool {
	in.spool.resuming.Do(func() {
		if in.recalled == 0 {
			return
		}
		ctx, cancel := context.WithTimeout(in.ctx, resumePatience)
		defer cancel()
		writer, err := in.host.repo.WithCache(in.warmCopy.Dir()).ResumeWriter(ctx, in.record.Ring, packstore.NewSpool(in.path(spoolDir)), head)
		if err != nil || !in.recalls(writer) {
			if !errors.Is(err, fs.ErrNotExist) {
				slog.Info("an actor's follower gets no cut before its next commit", "actor", in.record.Spec.Name, "reason", err)
			}
			return
		}
		hashes, _ := statefile.Load[[]string](in.path(storedFilesFile)) // Without it, the store is asked.
		for _, hash := range hashes {
			in.savedFiles.Store(hash, true)
		}
		in.spool.inherited.Store(true)
		in.saveWith(writer)
	})
	return in.writer.Load() != nil
}

// recalls reports whether the last commit that an earlier worker has noted is one that a resumed writer knows.
func (in *saver) recalls(writer *snapshot.Writer) bool {
	u, _ := writer.Unfinished()
	return writer.Head().Generation == in.recalled || u != nil && u.Generation == in.recalled
}

// A promotionMemo is what the next worker needs to commit a promotion, besides its upload.
type promotionMemo struct {
	Name      string
	Pause     time.Duration
	HostFiles []fileref.HostFile
}

func memoOf(swap *save.Step) []byte {
	memo, _ := json.Marshal(promotionMemo{swap.Label, swap.Cut.Pause, swap.Cut.HostFiles}) // It is of plain fields.
	return memo
}

// inheritSwap has a new machine repeat the swap that an earlier worker has left in doubt, if there is one.
func (in *saver) inheritSwap(m *save.Machine) {
	upload, data := in.writer.Load().Unfinished()
	if upload == nil {
		return
	}
	var memo promotionMemo
	if err := json.Unmarshal(data, &memo); err != nil {
		in.cancel(fmt.Errorf("finish the last worker's commit: %w", err))
		return
	}
	in.promotedAt = time.Now()
	m.Inherit(in.promotedAt, save.Cut{At: upload.Kept().CutAt, Pause: memo.Pause, HostFiles: memo.HostFiles}, memo.Name, upload)
}

// noteStoredFiles tells the next worker which host files the store has. It runs on the instance's goroutine.
func (in *saver) noteStoredFiles() {
	var hashes []string
	for hash := range in.savedFiles.Range {
		hashes = append(hashes, hash.(string))
	}
	if slices.Sort(hashes); !slices.Equal(hashes, in.spool.storedFiles) && statefile.Save(in.path(storedFilesFile), hashes) == nil {
		in.spool.storedFiles = hashes
	}
}
