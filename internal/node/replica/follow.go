package replica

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
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A worker follows the actors that it is likely to take over: it keeps their packs in copies. See journal/followers.md.
const (
	// A copy is brought up to date when it is likely to lack followLag bytes, within these bounds. A new one waits for
	// followSoonest too: by then a hot actor has sent a cut, which shows the stored packs that it has replaced.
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

// A followed belongs to [Set.keepFollowing] once it is listed, except for its place.
type followed struct {
	id string
	// place is its position in the leader's list. following.mu guards it.
	place int
	// It is looked at next at due. Its head was last read at last, and is read again from poll on.
	due, last, poll time.Time
}

// Follow replaces the list of the actors to follow, which begins with those that need their copies most.
// The copies of others expire, or go sooner if their actors have ended.
func (s *Set) Follow(ids []string) {
	f := &s.following
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.byID
	f.byID = make(map[string]*followed, len(ids))
	for place, id := range ids {
		f.byID[id] = old[id]
		if old[id] == nil {
			f.byID[id] = &followed{id: id, due: time.Now().Add(followSoonest)}
		}
		f.byID[id].place = place
	}
	if left := slices.DeleteFunc(slices.Collect(maps.Keys(old)), func(id string) bool { return f.byID[id] != nil }); len(left) > 0 {
		time.AfterFunc(followSoonest/2, func() { s.dropEnded(left) }) // Before the new ones need the room.
	}
}

// HoldBack has no copy brought up to date before a time.
func (s *Set) HoldBack(until time.Time) {
	s.following.mu.Lock()
	defer s.following.mu.Unlock()
	s.following.heldUntil = until
}

// dropEnded gives the room of those actors that have exited or been removed to other copies.
func (s *Set) dropEnded(ids []string) {
	for _, id := range ids {
		s.mu.Lock()
		c := s.copies[id]
		unused := c != nil && !s.here[id]
		s.mu.Unlock()
		if !unused {
			continue
		}
		if head, err := s.Repo.Heads.Get(c.ctx, id); errors.Is(err, heads.ErrNotFound) || err == nil && (head.State == heads.Removed || head.State == heads.Exited) {
			s.Drop(c)
		}
	}
}

// next returns the first in the list of those that are due, or nil. One that has been due for followLatest goes ahead.
// After a death a worker has gigabytes to fetch, and the next death may come before it has them all.
func (f *following) next() (next *followed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	rank := func(a *followed) int {
		if now.Sub(a.due) > followLatest {
			return a.place - math.MaxInt32
		}
		return a.place
	}
	for _, a := range f.byID {
		if a.due.Before(now) && f.heldUntil.Before(now) && (next == nil || rank(a) < rank(next)) {
			next = a
		}
	}
	return next
}

// keepFollowing updates one copy at a time, while no rebuild is under way. It returns when the set's context ends.
func (s *Set) keepFollowing() {
	for timers.Sleep(s.ctx, time.Second) == nil {
		for a := s.following.next(); a != nil && s.Wave.Calm(); a = s.following.next() {
			s.look(a)
		}
	}
}

// look brings an actor's copy up to date, by its head if that is due and otherwise by its last offer.
func (s *Set) look(a *followed) {
	began, billed, in := time.Now(), s.billed.Load(), s.intakeOf(a.id)
	a.due = began.Add(followSoonest)
	if billed && began.Before(a.poll) && !s.needsHead(a.id, a.last) {
		if _, err := s.follow(a.id, (*snapshot.Cache).FollowOffer); err != nil && time.Until(a.poll) > followLatest {
			a.poll = began.Add(followLatest)
		}
		return
	}
	fetched, err := s.follow(a.id, (*snapshot.Cache).Follow)
	wait, latest := followSoonest, followLatest
	if billed {
		latest = fedLatest
	}
	switch since := began.Sub(a.last); {
	case errors.Is(err, packstore.ErrTooLarge):
		wait = followLatest
	case err != nil:
	case billed && in.bytes > 0:
		wait = fedLatest
	case !a.last.IsZero(): // An actor that has been quiet may be about to work, so the wait only doubles.
		wait = time.Duration(float64(since) * min(followLag/float64(fetched+1), 2))
	}
	if err == nil {
		a.last = began
	}
	if a.poll = began.Add(min(max(wait, followSoonest), latest)); !billed {
		a.due = a.poll
	}
}

// An update is [snapshot.Cache.Follow] or [snapshot.Cache.FollowOffer].
type update func(_ *snapshot.Cache, _ context.Context, limit func(recent uint64) uint64) (size, fetched uint64, _ error)

// follow brings one copy up to date, unless its actor is here or about to be. One that a hot actor feeds counts as far behind, since it grows as fast.
func (s *Set) follow(id string, update update) (fetched uint64, _ error) {
	s.mu.Lock()
	if c := s.copies[id]; s.here[id] || c != nil && time.Since(c.held) < claimHold {
		s.mu.Unlock()
		return 0, errTakingOver
	}
	if s.copies[id] == nil {
		s.copyOfLocked(id).claim.Reserve(capacity.Idle, 0)
	}
	c := s.copyOfLocked(id)
	ctx, cancel := context.WithCancel(sched.InBackground(page.WithTurns(page.WithWidth(c.ctx, fetchWidth), s.Wave.AwaitCalm)))
	defer cancel()
	c.stopKeeping = cancel
	in := c.intake
	s.mu.Unlock()
	c.made()

	racing := func() bool { return c.cache.Receiving() && (in.hot || !s.billed.Load()) }
	c.stocking.Lock()
	var busy bool
	size, fetched, err := update(c.cache, ctx, func(recent uint64) uint64 {
		busy = recent > busyStored || racing()
		return uint64(c.claim.Room(followedKind(busy)))
	})
	c.stocking.Unlock()
	if size == 0 && err == nil {
		return 0, nil
	}
	s.mu.Lock()
	if c.intake.atUpdate = in.bytes; size > 0 {
		c.followLocked(busy, size)
	}
	s.mu.Unlock()
	if errors.Is(err, packstore.ErrTooLarge) && ctx.Err() == nil && !c.cache.Receiving() {
		s.Drop(c)
		if busy {
			slog.Info("no room to follow a busy actor", "id", id, "reason", err)
		}
	}
	if err != nil && ctx.Err() == nil {
		slog.Debug("a followed actor's copy stays behind", "id", id, "reason", err)
	}
	if racing() {
		fetched = math.MaxInt32
	}
	if !c.cache.Provisional().Exists() || !in.hot {
		s.noteFetched(c, fetched+in.bytes-in.atUpdate)
	}
	return fetched, err
}

// followLocked makes the copy that of a followed actor, of that size. Precondition: Set.mu is held.
func (c *Copy) followLocked(busy bool, size uint64) {
	c.purpose, c.followed = followedIdle, size
	if busy {
		c.purpose = followedBusy
	}
	c.claim.Reserve(followedKind(busy), int64(size))
}

func followedKind(busy bool) capacity.Kind {
	if busy {
		return capacity.Busy
	}
	return capacity.Idle
}
