package actor

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A worker follows the actors that it is likely to take over: it keeps their packs in warm copies. See journal/followers.md.
const (
	// followAfter spares the store an actor's first seconds, in which it may be one of many that have just failed over.
	followAfter = 10 * time.Second
	// A copy is brought up to date when it is likely to lack followLag bytes, within these bounds.
	followLag                   = 16 << 20
	followSoonest, followLatest = 5 * time.Second, time.Minute
	// An actor is busy if its last few generations have stored more than this.
	busyStored = 2 << 20
)

// following is the actors that a worker follows. Goroutines may share it.
type following struct {
	mu   sync.Mutex
	byID map[string]*followed
	// None is due before heldUntil.
	heldUntil time.Time
}

// A followed belongs to [Host.keepFollowing] once it is listed.
type followed struct {
	id        string
	last, due time.Time
}

// Follow replaces the list of the actors to follow. The copies of others expire, or go sooner if their actors have ended.
func (h *Host) Follow(ids []string) {
	f := &h.following
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.byID
	f.byID = make(map[string]*followed, len(ids))
	for _, id := range ids {
		if f.byID[id] = old[id]; old[id] == nil {
			f.byID[id] = &followed{id: id, due: time.Now().Add(followAfter)}
		}
	}
	if left := slices.DeleteFunc(slices.Collect(maps.Keys(old)), func(id string) bool { return f.byID[id] != nil }); len(left) > 0 {
		time.AfterFunc(followSoonest, func() { h.dropEnded(left) })
	}
}

// dropEnded gives the room of those actors that have exited or been removed to other copies.
func (h *Host) dropEnded(ids []string) {
	for _, id := range ids {
		h.mu.Lock()
		w := h.warm[id]
		unused := w != nil && h.instances[id] == nil
		if h.mu.Unlock(); !unused {
			continue
		}
		if head, err := h.repo.Heads.Get(w.ctx, id); errors.Is(err, heads.ErrNotFound) || err == nil && (head.State == heads.Removed || head.State == heads.Exited) {
			h.drop(w)
		}
	}
}

// next returns the one that has been due for longest, or nil.
func (f *following) next() (next *followed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	for _, a := range f.byID {
		if a.due.Before(now) && f.heldUntil.Before(now) && (next == nil || a.due.Before(next.due)) {
			next = a
		}
	}
	return next
}

// keepFollowing updates one copy at a time, while no rebuild is under way. It returns when the host is closed.
func (h *Host) keepFollowing() {
	for timers.Sleep(h.ctx, time.Second) == nil {
		for a := h.following.next(); a != nil && h.wave.Calm(); a = h.following.next() {
			began := time.Now()
			fetched, err := h.follow(a.id)
			wait := followSoonest
			if errors.Is(err, packstore.ErrTooLarge) {
				wait = followLatest
			} else if err == nil && !a.last.IsZero() {
				// An actor that has been quiet may be about to work, so the wait only doubles.
				since := began.Sub(a.last)
				wait = time.Duration(float64(since) * min(followLag/float64(fetched+1), 2))
			}
			if err == nil {
				a.last = began
			}
			a.due = began.Add(min(max(wait, followSoonest), followLatest))
		}
	}
}

// follow brings one copy up to date, unless its actor is here. One that is being sent packs counts as far behind, since it grows as fast.
func (h *Host) follow(id string) (fetched uint64, _ error) {
	h.mu.Lock()
	if w := h.warm[id]; h.instances[id] != nil || w != nil && time.Since(w.held) < claimHold {
		h.mu.Unlock()
		return 0, nil
	}
	if h.warm[id] == nil {
		h.warmCopyOfLocked(id).claim.Reserve(capacity.Idle, 0)
	}
	w := h.warmCopyOfLocked(id)
	ctx, cancel := context.WithCancel(sched.InBackground(page.WithWidth(w.ctx, keptWidth)))
	defer cancel()
	w.stopKeeping = cancel
	h.mu.Unlock()

	w.stocking.Lock()
	var busy bool
	size, fetched, err := w.cache.Follow(ctx, func(recent uint64) uint64 {
		busy = recent > busyStored || w.cache.Receiving()
		return uint64(w.claim.Room(followedKind(busy)))
	})
	w.stocking.Unlock()
	if size > 0 {
		h.mu.Lock()
		w.followed, w.busy, w.kept = size, busy, false
		w.claim.Reserve(followedKind(busy), int64(size))
		h.mu.Unlock()
	}
	if errors.Is(err, packstore.ErrTooLarge) && ctx.Err() == nil && !w.cache.Receiving() {
		if h.drop(w); busy {
			slog.Info("no room to follow a busy actor", "id", id, "reason", err)
		}
	}
	if err != nil && ctx.Err() == nil {
		slog.Debug("a followed actor's copy stays behind", "id", id, "reason", err)
	}
	if w.cache.Receiving() {
		fetched = math.MaxInt32
	}
	if w.cache.Provisional().Generation == 0 {
		h.noteFetched(w, fetched)
	}
	return fetched, err
}

func followedKind(busy bool) capacity.Kind {
	if busy {
		return capacity.Busy
	}
	return capacity.Idle
}
