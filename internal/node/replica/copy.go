package replica

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/node/restore"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

const (
	// warmFor is how long a copy waits for an actor that is neither here nor suspended.
	warmFor = 2 * time.Minute
	// Copies are fetched one at a time, with fetchWidth requests at once, as a resume or a death may soon follow. A mirror makes mirrorWidth.
	fetchWidth, mirrorWidth = 8, 2
)

// A purpose says why a copy is kept.
type purpose int

const (
	// arriving is for an actor that is about to move here or is being restored here, or for the forks of one ancestor.
	arriving purpose = iota
	// suspended is for an actor that has been suspended here.
	suspended
	// followedIdle and followedBusy are for an actor that runs elsewhere. A busy one cannot work before all its memory is in.
	followedIdle
	followedBusy
)

// A Copy is a cache with the pages of one actor. It may be dropped under its readers.
type Copy struct {
	id, dir string
	// made makes dir, which is not done under Set.mu, as a busy disk can take seconds.
	made func()
	// ctx ends when it is dropped.
	ctx    context.Context
	cancel context.CancelFunc

	claim  *capacity.Claim
	cuts   *capacity.Cuts
	memory preloaded
	mirror mirror
	// adopting is the last epoch of which a cut has begun to be stored. That instance is over, so its late offers replace nothing.
	adopting atomic.Uint64

	stocking sync.Mutex // guards the two fields below, and is held while the directory is removed
	cache    *snapshot.Cache
	stocked  bool // by the last Warm

	// Set.mu guards the rest.
	used    time.Time
	standby *restore.Helpers
	purpose purpose
	// warmed is the head whose generation the last Warm has fetched, or zero.
	warmed heads.Head
	// followed is its size, if it is that of a followed actor.
	followed uint64
	intake   intake
	// held is when a takeover last asked for its provisional cut.
	held time.Time
	// stopKeeping ends the fetch for a suspended or followed actor.
	stopKeeping func()
}

// Warm fetches the newest generation of an actor that runs elsewhere, so that a Rebuild
// soon after has only the changes to fetch. Each call fetches what the last one lacked.
func (s *Set) Warm(ctx context.Context, id string) error {
	c := s.copyOf(id)
	s.mu.Lock()
	if c.standby == nil && c.ctx.Err() == nil {
		c.standby = s.Launch(id)
	}
	s.mu.Unlock()
	defer s.copyOf(id) // The wait for the actor begins again.
	c.stocking.Lock()
	defer c.stocking.Unlock()
	// Actors that are being rebuilt stand still, and this one does not.
	ctx = page.WithTurns(ctx, s.Wave.Yielder())
	endsRound := c.stocked // The first call is followed by a round in any case.
	head, saved, err := c.cache.StockAll(ctx)
	if c.ctx.Err() != nil { // Volumes have needed the copy's room, and the rebuild reads the store.
		return nil
	}
	// Before the first round, the memory of an actor that is ahead of its generation is about to be stored anew.
	// After one, a later cut only shows that this worker is also the follower.
	c.stocked = err == nil
	if c.stocked {
		s.mu.Lock()
		c.warmed = head
		s.mu.Unlock()
	}
	if c.stocked && (endsRound || !c.cache.Provisional().Follows(head)) {
		c.memory.update(ctx, saved, head.Spec.Memory)
	}
	if !endsRound && err == nil && saved.Manifest.Footprint.MostlySwapped() {
		s.Wave.AwaitBackfills(ctx)
	}
	return err
}

// WarmedHead returns the head whose generation the last [Set.Warm] of an actor has fetched, or the zero value.
func (s *Set) WarmedHead(id string) heads.Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.copies[id]; c != nil {
		return c.warmed
	}
	return heads.Head{}
}

// familyPrefix begins the name, in place of an actor's ID, of the copy that the forks of one ancestor share.
const familyPrefix = "forks of "

// PacksFor returns the packs as an actor reads them. A fork shares with its kin what it reads of its ancestors'.
func (s *Set) PacksFor(head heads.Head) *packstore.Store {
	if head.Parent == "" {
		return s.Repo.Packs
	}
	family := s.copyOf(familyPrefix + head.FirstName)
	family.claim.Reserve(capacity.Cache, 0)
	return s.Repo.Packs.WithInherited(family.dir, head.ID)
}

// AddPack takes a pack of an actor that is about to move here, straight from its worker.
func (s *Set) AddPack(id, key string, pack []byte) error {
	return s.copyOf(id).cache.Add(key, pack)
}

// copyOf returns an actor's copy, which may be new, for some use other than keeping it.
func (s *Set) copyOf(id string) *Copy {
	s.mu.Lock()
	c := s.copyOfLocked(id)
	s.mu.Unlock()
	c.made()
	return c
}

// copyOfLocked leaves it to the caller to call made.
func (s *Set) copyOfLocked(id string) *Copy {
	c := s.copies[id]
	if c == nil {
		c = &Copy{id: id, dir: filepath.Join(s.Dir, format.NewID()), stopKeeping: func() {}}
		c.ctx, c.cancel = context.WithCancel(s.ctx)
		c.claim = s.Ledger.Claim(c.dir, capacity.Busy, func() { s.giveWay(c) })
		c.cuts = c.claim.Cuts(c.spill, c.dropCuts)
		c.made = sync.OnceFunc(func() { _ = os.MkdirAll(c.dir, 0o700) }) // Without it the store has every page.
		c.mirror.claim = s.Ledger.Claim(c.dir+mirrorSuffix, capacity.Mirror, func() { s.dropMirror(c) })
		c.memory.ledger = s.Ledger
		s.copies[id], c.cache = c, s.Repo.NewCache(id, c.dir, c.cuts)
		go s.expire(c)
	}
	c.used = time.Now()
	c.stopKeeping()
	return c
}

// giveWay frees the room of a copy's stored packs. A provisional cut stays, and a takeover then reads the rest from the store.
func (s *Set) giveWay(c *Copy) {
	s.mu.Lock()
	followed := c.purpose >= followedIdle && !s.here[c.id]
	if followed {
		c.stopKeeping()
		c.followLocked(c.purpose == followedBusy, 1)
	}
	s.mu.Unlock()
	if c.HoldsCut() || followed && c.cache.Receiving() {
		c.cache.Packs().Shed()
	} else {
		s.Drop(c)
	}
}

// expire drops a copy once nothing is likely to read it.
func (s *Set) expire(c *Copy) {
	for wanted := true; wanted; {
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(warmFor):
		}
		s.mu.Lock()
		wanted = s.here[c.id] || time.Since(c.used) < warmFor
		kept := c.purpose == suspended
		s.mu.Unlock()
		if cut := c.cache.Provisional(); !wanted && (kept || cut.Exists()) {
			head, err := s.Repo.Heads.Get(c.ctx, c.id)
			wanted = err != nil || kept && head.State == heads.Suspended || cut.Follows(head)
		}
	}
	s.Drop(c)
}

// Drop forgets a copy, which may be nil, and removes it in the background.
func (s *Set) Drop(c *Copy) {
	s.mu.Lock()
	if c == nil || s.copies[c.id] != c { // It has been dropped already.
		s.mu.Unlock()
		return
	}
	c.cancel()
	delete(s.copies, c.id)
	standby := c.standby
	c.standby = nil
	s.mu.Unlock()
	go func() {
		if standby != nil {
			standby.Dismiss()
		}
		c.cache.Packs().Close()
		c.cuts.Release()
		c.made() // So that nobody makes it afterwards.
		c.stocking.Lock()
		defer c.stocking.Unlock()
		c.memory.drop()
		s.dropMirror(c)
		c.mirror.claim.Release()
		c.claim.Remove()
	}()
}

// Take gives a rebuild its actor's copy, and the helpers for its start, which the caller dismisses.
func (s *Set) Take(id string) (*Copy, *restore.Helpers) {
	c := s.copyOf(id)
	s.mu.Lock()
	standby := c.standby
	c.standby = nil
	s.mu.Unlock()
	if standby == nil {
		standby = s.Launch(id)
	}
	return c, standby
}

// Over returns packs that are read from the copy where it has them. c may be nil.
func (c *Copy) Over(packs *packstore.Store) *packstore.Store {
	if c == nil {
		return packs
	}
	return c.cache.Packs().Over(packs)
}

// OverRepo is Over for a repo.
func (c *Copy) OverRepo(repo *snapshot.Repo) *snapshot.Repo {
	if c == nil {
		return repo
	}
	return c.cache.Over(repo)
}

// HoldsCut reports whether the copy, which may be nil, has a provisional cut.
func (c *Copy) HoldsCut() bool { return c != nil && c.cache.Provisional().Exists() }

// Started says that the copy's actor runs here. The copy, which may be nil, is then only a cache until the volume's turn to load.
func (c *Copy) Started() {
	if c != nil {
		c.claim.Reserve(capacity.Cache, 0)
	}
}

// Loaded drops a copy whose actor has all its files, unless that actor has slept here: its next suspension then fetches only what has changed. c may be nil.
func (s *Set) Loaded(c *Copy) {
	s.mu.Lock()
	stays := c == nil || c.purpose == suspended
	s.mu.Unlock()
	if !stays {
		s.Drop(c)
	}
}

// TopUp fetches the blocks that a move's last cut has changed, all at once. They are the likeliest to be read next.
func (c *Copy) TopUp(ctx context.Context, saved *packstore.Generation) {
	if c.stocking.TryLock() {
		defer c.stocking.Unlock()
		if c.stocked {
			c.stocked = false
			_ = c.cache.TopUp(ctx, saved, volume.Space) // The volume asks for what is left.
		}
	}
}

// Keep fetches, in the background, the copy of an actor that has just been suspended here.
func (s *Set) Keep(id string) {
	c := s.copyOf(id)
	ctx, cancel := context.WithCancel(sched.InBackground(page.WithTurns(page.WithWidth(c.ctx, fetchWidth), s.Wave.Yielder())))
	s.mu.Lock()
	c.stopKeeping = cancel
	s.mu.Unlock()
	go func() {
		defer cancel()
		if s.keeping.Acquire(ctx, 1) != nil {
			return
		}
		defer s.keeping.Release(1)
		c.claim.Reserve(capacity.Suspended, 0)
		c.stocking.Lock()
		size, err := c.cache.Stock(ctx, uint64(c.claim.Room(capacity.Suspended)))
		c.stocking.Unlock()
		if err != nil && !errors.Is(err, context.Canceled) {
			slog.Info("a suspended actor stays cold", "id", id, "reason", err)
			s.Drop(c)
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		c.followed = 0
		if size > 0 {
			c.purpose = suspended
		} else if c.purpose != suspended {
			c.purpose = arriving
		}
	}()
}
