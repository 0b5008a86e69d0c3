package actor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/sandbox"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/volume"
)

// warmFor is how long a warm copy waits for its actor.
const warmFor = 2 * time.Minute

// A warmCopy is the pages of an actor that is about to move here, and the helpers that will start it.
type warmCopy struct {
	mu      sync.Mutex // held while it is stocked or removed
	dir     string
	shelf   *snapshot.Shelf
	stocked bool // by the last Warm
	expiry  *time.Timer
	helpers func() (helpers, error) // launches them at the first call
}

// helpers are the processes that one start needs. They take longer to load than to do their work.
type helpers struct {
	server  *volume.Server
	builder *sandbox.Builder
}

func (h *Host) launchHelpers(id string) (l helpers, err error) {
	if l.server, err = volume.Launch(filepath.Join(h.actorsDir(), id, volumeDir)); err != nil {
		return l, err
	}
	if l.builder, err = sandbox.Launch(); err != nil {
		l.server.Close()
	}
	return l, err
}

// dismiss ends those of the helpers that have not been used.
func (w *warmCopy) dismiss() {
	if l, err := w.helpers(); err == nil {
		l.server.Close()
		l.builder.Close()
	}
}

func (h *Host) warmDir() string { return filepath.Join(h.config.Dir, "warm") }

// Warm fetches the newest generation of an actor that runs elsewhere, so that a Start
// soon after has only the changes to fetch. Each call fetches what the last one lacked.
func (h *Host) Warm(ctx context.Context, id string) error {
	w, err := h.warmCopyOf(id)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.expiry.Stop()
	defer w.expiry.Reset(warmFor)
	err = w.shelf.Stock(ctx)
	w.stocked = err == nil
	return err
}

func (h *Host) warmCopyOf(id string) (*warmCopy, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if w := h.warm[id]; w != nil {
		return w, nil
	}
	w := &warmCopy{dir: filepath.Join(h.warmDir(), snapshot.NewID())}
	if err := os.MkdirAll(w.dir, 0o700); err != nil {
		return nil, err
	}
	w.shelf, w.helpers = h.repo.NewShelf(id, w.dir), sync.OnceValues(func() (helpers, error) { return h.launchHelpers(id) })
	go w.helpers() //nolint:errcheck // The start hears of it.
	w.expiry = time.AfterFunc(warmFor, func() {
		if h.takeWarm(id, w) {
			w.dismiss()
			w.mu.Lock()
			defer w.mu.Unlock()
			removeShelf(w.dir)
		}
	})
	h.warm[id] = w
	return w, nil
}

// takeWarm reports whether the caller is the first to take w from the host.
func (h *Host) takeWarm(id string, w *warmCopy) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.warm[id] != w {
		return false
	}
	delete(h.warm, id)
	return true
}

// takeWarm makes the instance's directory, and moves into it the actor's warm copy, which may be a new one.
func (in *Instance) takeWarm() (*warmCopy, error) {
	if err := os.MkdirAll(in.dir, 0o700); err != nil {
		return nil, err
	}
	for {
		w, err := in.host.warmCopyOf(in.ID())
		if err != nil {
			return nil, err
		}
		if !in.host.takeWarm(in.ID(), w) {
			continue // It has just expired.
		}
		if err := os.Rename(w.dir, in.path(shelfDir)); err != nil {
			w.dismiss()
			return nil, errors.Join(err, os.RemoveAll(w.dir))
		}
		return w, nil
	}
}

// topUp fetches the blocks that a move's last cut has changed. The block server would first
// have to connect to the store, and does not know which of its servers are down.
func (w *warmCopy) topUp(ctx context.Context, saved *snapshot.Generation) {
	if w.mu.TryLock() {
		defer w.mu.Unlock()
		if w.stocked {
			_ = w.shelf.TopUp(ctx, saved, volume.Space) // The block server fetches what is left.
		}
	}
}

func removeShelf(dir string) {
	if err := os.RemoveAll(dir); err != nil {
		slog.Warn("remove a warm copy", "error", err)
	}
}
