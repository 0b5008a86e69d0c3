package actor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// errHostFile marks a failure to copy a host file from the store to the worker's disk.
var errHostFile = errors.New("copy it from the store")

// A savedFile lets one actor at a time find out whether the store holds a host file.
type savedFile struct {
	turn  chan struct{}
	noted bool // guarded by turn
}

// hostFileUploads is how many host files of one cut are stored at once.
const hostFileUploads = 8

// putHostFile leaves so many bytes of the store free.
func (h *Host) putHostFile(ctx context.Context, f fileref.HostFile, leave int64) error {
	return h.repo.Packs.PutHostFileLeaving(sched.WithRank(ctx, sched.Chained), f.Hash, leave, func() (packstore.Content, error) { return h.hostFiles.Open(f) })
}

// putHostFiles stores the files with those hashes and sizes.
func (h *Host) putHostFiles(ctx context.Context, files map[string]int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(hostFileUploads)
	for hash, size := range files {
		group.Go(func() error { return h.putHostFile(ctx, fileref.HostFile{Hash: hash, Size: size}, 0) })
	}
	return group.Wait()
}

// saveHostFilesBeside is saveHostFiles in the background, for a provisional cut. It returns a channel that is closed
// once that has ended, or nil if it has begun nothing. It runs on the instance's goroutine.
func (in *saver) saveHostFilesBeside(files []fileref.HostFile) <-chan struct{} {
	if len(in.unsavedHostFiles(files)) == 0 || in.spool.savingFiles.Swap(true) {
		return nil
	}
	ended := make(chan struct{})
	in.running.Go(func() {
		defer close(ended)
		defer in.spool.savingFiles.Store(false)
		_ = in.saveHostFiles(in.ctx, files) // The next cut tries again, and a commit reports a failure.
	})
	return ended
}

// hostFilePatience is how long an offer waits to learn that the store has its host files, which spares sending them.
const hostFilePatience = 200 * time.Millisecond

// awaitHostFiles comes before a delivery's offer. Files that are not saved by then are sent with it, and stored by whoever commits the cut.
// If the store may lack the room for them, the follower had better keep a cut that it can commit, so the delivery is given up.
func (in *saver) awaitHostFiles(d *ship.Delivery, files []fileref.HostFile, saved <-chan struct{}) {
	if saved != nil {
		select {
		case <-saved:
		case <-time.After(hostFilePatience):
		}
	}
	var size int64
	for _, n := range in.unsavedHostFiles(files) {
		size += n
	}
	if size > 0 && !in.writer.Load().HasRoomFor(in.ctx, size) {
		d.Stop()
	}
}

// unsavedHostFiles returns, by hash, the sizes of those files that the store is not known to hold.
func (in *saver) unsavedHostFiles(files []fileref.HostFile) map[string]int64 {
	unsaved := map[string]int64{}
	for _, f := range files {
		if _, saved := in.savedFiles.Load(f.Hash); !saved {
			unsaved[f.Hash] = f.Size
		}
	}
	return unsaved
}

// saveHostFiles returns once the store holds the content of each file. Each instance asks the store for itself:
// only its own head tells it of a recovery, which may have lost what the worker had stored.
func (in *saver) saveHostFiles(ctx context.Context, files []fileref.HostFile) error {
	h := in.host
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(hostFileUploads)
	for _, f := range files {
		if _, saved := in.savedFiles.Load(f.Hash); saved {
			continue
		}
		h.mu.Lock()
		entry := h.savedFiles[f.Hash]
		if entry == nil {
			entry = &savedFile{turn: make(chan struct{}, 1)}
			h.savedFiles[f.Hash] = entry
		}
		h.mu.Unlock()
		group.Go(func() error {
			select {
			case entry.turn <- struct{}{}:
				defer func() { <-entry.turn }()
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			if err := h.putHostFile(ctx, f, in.writer.Load().RoomForBacklog()); err != nil {
				return fmt.Errorf("save host file %s: %w", f.Path, err)
			}
			if in.savedFiles.Store(f.Hash, true); !entry.noted {
				entry.noted = true
				h.noteHostFile(f)
			}
			return nil
		})
	}
	return group.Wait()
}
