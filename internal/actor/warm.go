package actor

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
)

// warmFor is how long a warm copy waits for its actor.
const warmFor = 2 * time.Minute

// A warmCopy is the pages of an actor that is about to move here.
type warmCopy struct {
	mu     sync.Mutex // held while it is stocked or removed
	dir    string
	shelf  *snapshot.Shelf
	expiry *time.Timer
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
	return w.shelf.Stock(ctx)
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
	w.shelf = h.repo.NewShelf(id, w.dir)
	w.expiry = time.AfterFunc(warmFor, func() {
		h.mu.Lock()
		if h.warm[id] == w {
			delete(h.warm, id)
		}
		h.mu.Unlock()
		w.mu.Lock()
		defer w.mu.Unlock()
		removeShelf(w.dir)
	})
	h.warm[id] = w
	return w, nil
}

// takeShelf makes the instance's directory, and moves the actor's warm copy into it.
func (in *Instance) takeShelf() error {
	h := in.host
	h.mu.Lock()
	w := h.warm[in.ID()]
	delete(h.warm, in.ID())
	h.mu.Unlock()
	err := os.MkdirAll(in.dir, 0o700)
	if err == nil && w != nil {
		if err = os.Rename(w.dir, in.path(shelfDir)); errors.Is(err, fs.ErrNotExist) {
			return nil // It has just expired.
		}
	}
	return err
}

func removeShelf(dir string) {
	if err := os.RemoveAll(dir); err != nil {
		slog.Warn("remove a warm copy", "error", err)
	}
}
