package actor

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file is the follower's side of provisional cuts. It keeps them in the actor's warm copy.

// For cutHold after a takeover has asked for a provisional cut, no other replaces it. A rebuild has begun by then.
// For claimHold it is not compared with the head, which that takeover may have claimed.
const cutHold, claimHold = time.Second, time.Minute

var (
	errTakingOver = errors.New("it is preparing to take the actor over")
	errNoRoom     = errors.New("its disk is nearly full")
)

// openCopy returns an actor's warm copy, unless a takeover relies on that as it is.
func (h *Host) openCopy(id string) (*warmCopy, error) {
	if !h.ledger.TakesCuts() {
		return nil, errNoRoom
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	w := h.warm[id]
	if h.instances[id] != nil || w != nil && time.Since(w.held) < cutHold {
		return nil, errTakingOver
	}
	if w == nil {
		w = h.warmCopyOfLocked(id)
	}
	w.used, w.followed, w.busy, w.kept = time.Now(), max(w.followed, 1), true, false
	w.claim.Reserve(capacity.Busy, int64(w.followed))
	return w, nil
}

// TakePack keeps a pack that the owner of a followed actor has sent.
func (h *Host) TakePack(id, key string, pack []byte) error {
	w, err := h.openCopy(id)
	if err != nil {
		return err
	}
	return w.cache.Add(key, pack)
}

// TakeHostFile keeps a host file that the owner of a followed actor has sent.
func (h *Host) TakeHostFile(hash string, content io.Reader, size int64) error {
	return h.hostFiles.Take(fileref.HostFile{Hash: hash, Size: size}, content)
}

// renewHostFiles keeps those of provisional cuts for as long as the cuts, whose owners may be dead. It returns when the host is closed.
func (h *Host) renewHostFiles() {
	for timers.Sleep(h.ctx, time.Minute) == nil {
		h.mu.Lock()
		copies := slices.Collect(maps.Values(h.warm))
		h.mu.Unlock()
		for _, w := range copies {
			for hash := range w.cache.HostFiles(heads.Provisional{}) {
				h.hostFiles.Renew(hash)
			}
		}
	}
}

// TakeOffer is [snapshot.Cache.Take] for a followed actor. While it lacks host files of the cut, it returns their hashes instead.
func (h *Host) TakeOffer(id string, o *snapshot.Offer) (missing []string, _ error) {
	w, err := h.openCopy(id)
	if err != nil {
		return nil, err
	}
	for hash := range o.HostFiles {
		if !h.hostFiles.Renew(hash) {
			missing = append(missing, hash)
		}
	}
	if len(missing) > 0 {
		return missing, nil
	}
	if missing, err = w.cache.Take(o); err == nil && len(missing) == 0 {
		h.noteFetched(w, mirrorLag)
	}
	return missing, err
}

// Provisional returns the cut that this worker would adopt if it claimed head, or the zero value.
func (h *Host) Provisional(head heads.Head) heads.Provisional {
	h.mu.Lock()
	defer h.mu.Unlock()
	if w := h.warm[head.ID]; w != nil {
		if cut := w.cache.After(head); cut.Generation > 0 {
			w.held = time.Now()
			w.claim.Pin(claimHold)
			w.stopKeeping()
			return cut
		}
	}
	return heads.Provisional{}
}

// UploadProvisional stores a cut, or else its [snapshot.Cache.Fallback], and returns which.
// The fallback goes first, so that no host file takes its time or its room.
func (h *Host) UploadProvisional(ctx context.Context, id string, cut heads.Provisional) (heads.Provisional, error) {
	defer h.scheduler.Restoring()()
	w := h.warmCopyOf(id)
	fallback := w.cache.Fallback(cut)
	secured := fallback.Generation > 0 && h.uploadCut(ctx, id, fallback) == nil
	err := h.uploadCut(ctx, id, cut)
	if err == nil || secured {
		w.claim.Pin(0)
	}
	if err != nil && secured {
		slog.Warn("an actor goes on from an earlier cut of its follower's", "id", id, "reason", err)
		return fallback, nil
	}
	return cut, err
}

// uploadCut is [snapshot.Cache.Upload], and also stores the cut's host files.
func (h *Host) uploadCut(ctx context.Context, id string, cut heads.Provisional) error {
	began, cache := time.Now(), h.warmCopyOf(id).cache
	hostFiles := cache.HostFiles(cut) // If that cut is gone, its upload fails.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + hostFileUploads)
	var stored uint64
	group.Go(func() (err error) {
		stored, err = cache.Upload(ctx, cut)
		return err
	})
	for hash, size := range hostFiles {
		group.Go(func() error { return h.putHostFile(ctx, fileref.HostFile{Hash: hash, Size: size}) })
	}
	err := group.Wait()
	if err == nil {
		slog.Info("uploaded a provisional cut", "id", id, "generation", cut.Generation, "bytes", stored, "took", round(time.Since(began)))
	}
	return err
}
