package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file is the follower's side of provisional cuts. It keeps them in the actor's copy.

// For cutHold after a takeover has asked for a provisional cut, no other replaces it. A rebuild has begun by then.
// For claimHold it is not compared with the head, which that takeover may have claimed.
const cutHold, claimHold = time.Second, time.Minute

var errTakingOver = errors.New("it is preparing to take the actor over")

// openCopy returns an actor's copy, unless a takeover relies on that as it is. So many bytes of packs are about to be added.
func (s *Set) openCopy(id string, bytes int) (*Copy, error) {
	s.mu.Lock()
	c := s.copies[id]
	if s.here[id] || c != nil && time.Since(c.held) < cutHold {
		s.mu.Unlock()
		return nil, errTakingOver
	}
	if c == nil {
		c = s.copyOfLocked(id)
	}
	c.used = time.Now()
	c.intake.bytes += uint64(bytes)
	// On a billed store an idle actor sends cuts too, and its copy is the first to give way.
	c.followLocked(!s.billed.Load() || c.purpose != followedIdle || c.intake.hot, max(c.followed, 1))
	s.mu.Unlock()
	c.made()
	return c, nil
}

// TakePack keeps a pack that the owner of a followed actor has sent.
func (s *Set) TakePack(id, key string, pack []byte) error {
	c, err := s.openCopy(id, len(pack))
	if err != nil {
		return err
	}
	return c.cache.Add(key, pack)
}

// spill moves the copy's cut from memory to the disk, or else gives it up.
func (c *Copy) spill() {
	if err := c.cache.Packs().Spill(); err != nil {
		c.dropCuts()
	}
}

func (c *Copy) dropCuts() {
	slog.Warn("no room to keep a followed actor's cut", "id", c.id)
	c.cache.DropCuts()
}

// TakeHostFile keeps a host file that the owner of a followed actor has sent.
func (s *Set) TakeHostFile(hash string, content io.Reader, size int64) error {
	return s.HostFiles.Take(fileref.HostFile{Hash: hash, Size: size}, content)
}

// renewHostFiles keeps those of provisional cuts for as long as the cuts, whose owners may be dead. It returns when the set's context ends.
func (s *Set) renewHostFiles() {
	for timers.Sleep(s.ctx, time.Minute) == nil {
		s.mu.Lock()
		copies := slices.Collect(maps.Values(s.copies))
		s.mu.Unlock()
		for _, c := range copies {
			for hash := range c.cache.HostFiles() {
				s.HostFiles.Renew(hash)
			}
		}
	}
}

// TakeOffer is [snapshot.Cache.Take] for a followed actor. While it lacks host files of the cut, it returns their hashes instead.
func (s *Set) TakeOffer(id string, o *snapshot.Offer) (missing []string, _ error) {
	c, err := s.openCopy(id, 0)
	if err != nil {
		return nil, err
	}
	for hash := range o.HostFiles {
		if !s.HostFiles.Renew(hash) {
			missing = append(missing, hash)
		}
	}
	if len(missing) > 0 {
		return missing, nil
	}
	if o.Epoch <= c.adopting.Load() {
		return nil, errTakingOver
	}
	before := c.cache.Provisional()
	if missing, err = c.cache.Take(o); err != nil || len(missing) > 0 {
		return missing, err
	}
	if !o.Held().Continues(before.Held()) {
		chans.Signal(s.newlyHeld)
	}
	s.endHold(c)
	if s.noteOffer(c) {
		s.noteFetched(c, mirrorLag)
	}
	return nil, nil
}

// endHold has a copy followed again whose owner has offered a further cut, so that the alarm was false. A hold from the last cutHold may be later than that offer.
func (s *Set) endHold(c *Copy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(c.held) >= cutHold {
		c.held = time.Time{}
	}
}

// Held returns, by actor, each provisional cut that the set has.
func (s *Set) Held() map[string]heads.HeldCut {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := map[string]heads.HeldCut{}
	for id, c := range s.copies {
		if cut := c.cache.Provisional(); cut.Exists() {
			held[id] = cut.Held()
		}
	}
	return held
}

// NewlyHeld is signalled when [Set.Held] has a further actor, or a cut that does not continue the one before.
func (s *Set) NewlyHeld() <-chan struct{} { return s.newlyHeld }

// Provisional returns the cut that this worker would adopt if it claimed head, or the zero value.
func (s *Set) Provisional(head heads.Head) heads.Provisional {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.copies[head.ID]; c != nil {
		if cut := c.cache.Provisional(); cut.Follows(head) {
			c.held = time.Now()
			c.claim.Pin(claimHold)
			c.stopKeeping()
			return cut
		}
	}
	return heads.Provisional{}
}

// Forget lets go of a cut that has missed its deadline, so that no later takeover waits for it again.
func (s *Set) Forget(id string, cut heads.Provisional) { s.copyOf(id).cache.Forget(cut) }

// Adopted is [Copy.Started] for a copy whose cut has been committed. c may be nil.
func (c *Copy) Adopted() {
	if c != nil {
		c.cache.Forget(c.cache.Provisional())
		c.claim.Pin(0)
		c.Started()
	}
}

// StoreCut is [snapshot.Cache.Store] for the cut that [Set.Provisional] has returned, and also stores that cut's host files.
// If the store is full, it makes what room it can for another try.
func (s *Set) StoreCut(ctx context.Context, claimed heads.Head, cut heads.Provisional) (heads.Provisional, error) {
	began, c := time.Now(), s.copyOf(claimed.ID)
	c.adopting.Store(cut.Epoch)
	hostFiles := c.cache.HostFiles()
	if c.cache.Provisional().Manifest != cut.Manifest {
		return cut, errors.New("the follower no longer has that cut")
	}
	defer s.Scheduler.FailingOver()()
	var stored heads.Provisional
	var stats snapshot.Stats
	upload := s.Wave.NewTakeover(s.Scheduler.Takeovers, c.cache.Spooled())
	defer upload.Done()
	group, storing := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		stored, stats, err = c.cache.Store(upload.Ranked(storing), claimed, cut, upload)
		return err
	})
	group.Go(func() error { return s.StoreHostFiles(storing, hostFiles) })
	if err := group.Wait(); errors.Is(err, blob.ErrFull) {
		return cut, errors.Join(err, c.cache.MakeRoom(ctx, claimed, cut))
	} else if err != nil {
		return cut, err
	}
	slog.Info("uploaded a provisional cut", "id", claimed.ID, "generation", cut.Generation, "bytes", stats.StoredBytes, "took", time.Since(began).Round(100*time.Microsecond), "waits", upload)
	return stored, nil
}
