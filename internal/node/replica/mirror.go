package replica

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/node/restore"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A follower keeps the block file of an actor that is busy with many files ready to be mounted. See journal/mirrors.md.
const (
	// A mirror is updated at each of a hot actor's cuts, and whenever mirrorLag bytes have been fetched for its actor.
	mirrorLag = 128 << 20
	// A mirror is dropped once the actor has not been busy for mirrorFor.
	mirrorFor = 10 * time.Minute
)

// mirrorSuffix follows the name of a copy's directory in that of its mirror.
const mirrorSuffix = ".blocks"

// A mirror is a copy's [volume.Mirror], if it has one.
type mirror struct {
	claim *capacity.Claim

	// stale is nil until its goroutine begins. Set.mu guards it, and the four that follow.
	stale chan struct{}
	// size is what it may take of the disk, and lag what has been fetched since its last update.
	size, lag uint64
	busyAt    time.Time
	// stop, unless it is nil, ends the update under way.
	stop func()

	mu     sync.Mutex // guards the rest, and comes before Set.mu
	blocks *volume.Mirror
	of     *packstore.Generation // in which all those blocks are the same
}

// noteFetched has a copy's mirror updated, if so many more bytes make that due. It does not wait.
func (s *Set) noteFetched(c *Copy, bytes uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := &c.mirror
	if c.purpose == followedBusy {
		m.busyAt = time.Now()
	}
	m.lag += bytes
	if c.mirrorDue() {
		m.lag = 0
		if m.stale == nil {
			m.stale = make(chan struct{}, 1)
			go s.keepMirror(c, m.stale)
		}
		chans.Signal(m.stale)
	} else if m.size > 0 && time.Since(m.busyAt) > mirrorFor {
		go s.dropMirror(c)
	}
}

// mirrorDue does not let a large copy that has none wait for more bytes: at its first look
// the actor was young, and its keys may not have come. Precondition: Set.mu is held.
func (c *Copy) mirrorDue() bool {
	return c.purpose == followedBusy && (c.mirror.lag >= mirrorLag || c.mirror.size == 0 && c.followed > restore.SmallVolume)
}

func (s *Set) keepMirror(c *Copy, stale chan struct{}) {
	defer s.dropMirror(c)
	for chans.Await(c.ctx, stale) == nil {
		if err := s.updateMirror(c); err != nil {
			slog.Debug("a followed actor's mirror stays behind", "id", c.id, "reason", err)
		}
	}
}

func (s *Set) updateMirror(c *Copy) error {
	m, hot := &c.mirror, c.cache.Provisional().Exists() && s.intakeOf(c.id).hot
	ctx, stop := context.WithCancel(sched.InBackground(page.WithTurns(page.WithWidth(c.ctx, mirrorWidth), s.Wave.Yielder())))
	defer stop()
	if !hot {
		if err := s.mirroring.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.mirroring.Release(1)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s.mu.Lock()
	m.stop = stop
	here := s.here[c.id]
	s.mu.Unlock()
	if here {
		return nil
	}
	g, err := c.cache.Latest(ctx)
	if g == nil || m.blocks == nil && !restore.ProfileOf(g, nil).WantsMirror(hot) {
		return err
	}
	files := g.Space(volume.Space)
	if !s.reserveMirror(c, files.Present().Len(), hot) {
		c.releaseMirror().Close()
		return packstore.ErrTooLarge
	}
	if m.blocks != nil {
		m.blocks.Forget(g.Since(m.of, volume.Space))
	} else if m.blocks, err = volume.NewMirror(c.dir + mirrorSuffix); err != nil {
		return err
	}
	m.of = g
	if err := m.blocks.Fill(ctx, files); err != nil {
		return err
	}
	c.cache.Packs().Mirrored(g.OnlyOf(volume.Space))
	return nil
}

// reserveMirror reports whether one of that size fits.
func (s *Set) reserveMirror(c *Copy, size uint64, hot bool) bool {
	kind := capacity.Mirror
	if hot {
		kind = capacity.HotMirror
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if int64(size) > c.mirror.claim.Room(kind) {
		size = 0
	}
	c.mirror.size = size
	c.mirror.claim.Reserve(kind, int64(size))
	return size > 0
}

// releaseMirror returns the blocks, or nil, and forgets them. The copy then wants their packs again. Precondition: mirror.mu is held.
func (c *Copy) releaseMirror() (blocks *volume.Mirror) {
	m := &c.mirror
	c.cache.Packs().Mirrored(nil)
	blocks, m.blocks, m.of = m.blocks, nil, nil
	return blocks
}

// TakeMirror returns what a copy has of the blocks of g, or nil. The caller closes it. With a nil g it is only fit for that.
func (s *Set) TakeMirror(c *Copy, g *packstore.Generation) *volume.Mirror {
	m := &c.mirror
	s.mu.Lock()
	if m.stop != nil {
		m.stop()
	}
	s.mu.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	s.reserveMirror(c, 0, false)
	if m.blocks != nil && g != nil {
		m.blocks.Forget(g.Since(m.of, volume.Space))
	}
	return c.releaseMirror()
}

func (s *Set) dropMirror(c *Copy) { s.TakeMirror(c, nil).Close() }

// NearlyWhole reports whether a mirror lacks so few bytes that they are best fetched at once. They are the likeliest to be read next.
func NearlyWhole(lacking uint64) bool { return lacking < sched.Shrink*mirrorLag }
