package actor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

const (
	// warmFor is how long a warm copy waits for an actor that is neither here nor suspended.
	warmFor = 2 * time.Minute
	// The copies of suspended actors are fetched one at a time, with suspendedWidth requests at once, as a resume may soon follow. A followed actor's makes keptWidth, and its mirror mirrorWidth.
	suspendedWidth, keptWidth, mirrorWidth = 8, 4, 2
)

// A warmCopy is a cache with the pages of an actor that is about to move here, is being
// restored here, is followed, or was suspended here. It may be dropped under its readers.
type warmCopy struct {
	id, dir string
	// ctx ends when it is dropped.
	ctx    context.Context
	cancel context.CancelFunc

	claim  *capacity.Claim
	memory preloaded
	mirror mirror

	stocking sync.Mutex // guards the two fields below, and is held while the directory is removed
	cache    *snapshot.Cache
	stocked  bool // by the last Warm

	// Host.mu guards the rest.
	used    time.Time
	standby *helpers
	// kept says that its actor has been suspended here.
	kept bool
	// followed is its size, if it is that of a followed actor, which may be busy.
	followed uint64
	busy     bool
	// held is when a takeover last asked for its provisional cut.
	held time.Time
	// stopKeeping ends the fetch for a suspended or followed actor.
	stopKeeping func()
}

func (h *Host) warmDir() string { return filepath.Join(h.config.Dir, "warm") }

// Warm fetches the newest generation of an actor that runs elsewhere, so that a Rebuild
// soon after has only the changes to fetch. Each call fetches what the last one lacked.
func (h *Host) Warm(ctx context.Context, id string) error {
	w := h.warmCopyOf(id)
	h.mu.Lock()
	if w.standby == nil && w.ctx.Err() == nil {
		w.standby = h.launchHelpers(id)
	}
	h.mu.Unlock()
	defer h.warmCopyOf(id) // The wait for the actor begins again.
	w.stocking.Lock()
	defer w.stocking.Unlock()
	// Actors that are being rebuilt stand still, and this one does not.
	ctx = page.WithTurns(ctx, h.wave.Yielder())
	endsRound := w.stocked // The first call is followed by a round in any case.
	head, saved, err := w.cache.StockAll(ctx)
	if w.ctx.Err() != nil { // Volumes have needed the copy's room, and the rebuild reads the store.
		return nil
	}
	// The memory of an actor that is ahead of its generation is about to be stored anew.
	if w.stocked = err == nil; w.stocked && w.cache.After(head).Generation == 0 {
		w.memory.update(ctx, saved, head.Spec.Memory)
	}
	if endsRound && err == nil && !head.Hot(wallclock.Now()) { // What a hot one changes meanwhile would cost it more.
		h.wave.AwaitTurn(ctx, id)
	}
	return err
}

// familyPrefix begins the name, in place of an actor's ID, of the warm copy that the forks of one ancestor share.
const familyPrefix = "forks of "

// packsFor returns the packs as an actor reads them. A fork shares with its kin what it reads of its ancestors'.
func (h *Host) packsFor(head heads.Head) *packstore.Store {
	if head.Parent == "" {
		return h.repo.Packs
	}
	family := h.warmCopyOf(familyPrefix + head.FirstName)
	family.claim.Reserve(capacity.Cache, 0)
	return h.repo.Packs.WithInherited(family.dir, head.ID)
}

// AddPack takes a pack of an actor that is about to move here, straight from its worker.
func (h *Host) AddPack(id, key string, pack []byte) error {
	return h.warmCopyOf(id).cache.Add(key, pack)
}

// warmCopyOf returns an actor's warm copy, which may be new, for some use other than keeping it.
func (h *Host) warmCopyOf(id string) *warmCopy {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.warmCopyOfLocked(id)
}

func (h *Host) warmCopyOfLocked(id string) *warmCopy {
	w := h.warm[id]
	if w == nil {
		w = &warmCopy{id: id, dir: filepath.Join(h.warmDir(), format.NewID()), stopKeeping: func() {}}
		_ = os.MkdirAll(w.dir, 0o700) // Without it the store has every page.
		w.ctx, w.cancel = context.WithCancel(h.ctx)
		w.claim = h.ledger.Claim(w.dir, capacity.Busy, func() { h.drop(w) })
		w.mirror.claim = h.ledger.Claim(w.dir+mirrorSuffix, capacity.Mirror, func() { h.dropMirror(w) })
		w.memory.ledger = h.ledger
		h.warm[id], w.cache = w, h.repo.NewCache(id, w.dir)
		go h.expire(w)
	}
	w.used = time.Now()
	w.stopKeeping()
	return w
}

// expire drops a warm copy once nothing is likely to read it.
func (h *Host) expire(w *warmCopy) {
	for wanted := true; wanted; {
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(warmFor):
		}
		h.mu.Lock()
		wanted = h.instances[w.id] != nil || time.Since(w.used) < warmFor
		kept := w.kept
		h.mu.Unlock()
		if cut := w.cache.Provisional(); !wanted && (kept || cut.Generation > 0) {
			head, err := h.repo.Heads.Get(w.ctx, w.id)
			wanted = err != nil || kept && head.State == heads.Suspended || w.cache.After(head).Generation > 0
		}
	}
	h.drop(w)
}

// drop forgets a warm copy, and removes it in the background.
func (h *Host) drop(w *warmCopy) {
	h.mu.Lock()
	if h.warm[w.id] != w { // It has been dropped already.
		h.mu.Unlock()
		return
	}
	w.cancel()
	delete(h.warm, w.id)
	standby := w.standby
	w.standby = nil
	h.mu.Unlock()
	go func() {
		if standby != nil {
			standby.dismiss()
		}
		w.stocking.Lock()
		defer w.stocking.Unlock()
		w.memory.drop()
		h.dropMirror(w)
		w.mirror.claim.Release()
		w.claim.Remove()
	}()
}

// takeWarm gives the instance its actor's warm copy, and returns the helpers for its start.
func (in builder) takeWarm() *helpers {
	h := in.host
	in.warmCopy = h.warmCopyOf(in.ID())
	h.mu.Lock()
	defer h.mu.Unlock()
	standby := in.warmCopy.standby
	if in.warmCopy.standby = nil; standby == nil {
		standby = h.launchHelpers(in.ID())
	}
	return standby
}

// cache returns the directory of the instance's warm copy, or "" for one that a worker has recovered.
func (in *parts) cache() string {
	if in.warmCopy == nil {
		return ""
	}
	return in.warmCopy.dir
}

// dropWarm removes the instance's warm copy. With unlessKept, that of an actor
// which has slept here stays, so that its next suspension fetches only what has changed.
func (in *parts) dropWarm(unlessKept bool) {
	in.host.mu.Lock()
	stays := in.warmCopy == nil || unlessKept && in.warmCopy.kept
	in.host.mu.Unlock()
	if !stays {
		in.host.drop(in.warmCopy)
	}
}

// topUp fetches the blocks that a move's last cut has changed, all at once. They are the likeliest to be read next.
func (w *warmCopy) topUp(ctx context.Context, saved *packstore.Generation) {
	if w.stocking.TryLock() {
		defer w.stocking.Unlock()
		if w.stocked {
			w.stocked = false
			_ = w.cache.TopUp(ctx, saved, volume.Space) // The volume asks for what is left.
		}
	}
}

// keep fetches, in the background, the warm copy of an actor that has just been suspended here.
func (h *Host) keep(id string) {
	w := h.warmCopyOf(id)
	ctx, cancel := context.WithCancel(sched.InBackground(page.WithTurns(page.WithWidth(w.ctx, suspendedWidth), h.wave.Yielder())))
	h.mu.Lock()
	w.stopKeeping = cancel
	h.mu.Unlock()
	go func() {
		defer cancel()
		if h.keeping.Acquire(ctx, 1) != nil {
			return
		}
		defer h.keeping.Release(1)
		w.claim.Reserve(capacity.Suspended, 0)
		w.stocking.Lock()
		size, err := w.cache.Stock(ctx, uint64(w.claim.Room(capacity.Suspended)))
		w.stocking.Unlock()
		if err != nil && !errors.Is(err, context.Canceled) {
			slog.Info("a suspended actor stays cold", "id", id, "reason", err)
			h.drop(w)
			return
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		w.kept, w.followed = w.kept || size > 0, 0
	}()
}
