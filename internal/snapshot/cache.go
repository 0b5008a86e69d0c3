package snapshot

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A Cache keeps an actor's newest pages in a local directory, so that a restore here has little left to fetch.
// One goroutine at a time may use it.
type Cache struct {
	repo  *Repo
	id    string
	packs *packstore.Cache

	// taking is held while a cut is taken or given up.
	taking sync.Mutex

	mu sync.Mutex // guards the rest, and is never held during I/O
	// offer is the newest provisional cut of which it has every pack, or nil.
	offer *Offer
	// followed is the manifest of the last generation that Follow has copied, or for a hot actor set out to copy, and ring is as its head had it.
	followed format.Ref
	ring     *keyring.Ring
	// told is the base of the last offer that has been followed, or that a head has overtaken.
	told format.Ref
	// stored is the last upload of Store, until TakeStored.
	stored *Upload
}

// NewCache returns an empty cache for an actor, in a directory that exists. Cuts bounds the packs of its provisional cuts.
func (r *Repo) NewCache(id, dir string, cuts packstore.Allowance) *Cache {
	packs := r.Packs.WithCache(dir).NewCache(cuts)
	return &Cache{repo: r.on(packs.Over(r.Packs)), id: id, packs: packs}
}

// Packs returns the cache's packs, for those of their methods that any goroutine may call.
func (s *Cache) Packs() *packstore.Cache { return s.packs }

// Unlimited is a size that every generation fits.
const Unlimited = math.MaxUint64

// Stock fetches what the cache lacks of the actor's newest generation, drops the packs that this
// does not read, and returns the most that the cache can then hold. It fetches no page if that is over limit.
func (s *Cache) Stock(ctx context.Context, limit uint64) (size uint64, _ error) {
	h, g, err := s.newest(ctx)
	if err != nil {
		return 0, err
	}
	return s.packs.Stock(ctx, h.Latest().Manifest, g, limit)
}

// StockAll is Stock without a limit. It returns the head and the generation that it has fetched.
func (s *Cache) StockAll(ctx context.Context) (heads.Head, *packstore.Generation, error) {
	for failed := uint64(0); ; {
		h, g, err := s.newest(ctx)
		if err == nil {
			_, err = s.packs.Stock(ctx, h.Latest().Manifest, g, Unlimited)
		}
		// Nothing keeps a generation of a running actor from being collected meanwhile.
		if !errors.Is(err, blob.ErrNotFound) || h.Generation == failed {
			return h, g, err
		}
		failed = h.Generation
	}
}

func (s *Cache) newest(ctx context.Context) (heads.Head, *packstore.Generation, error) {
	h, err := s.repo.Heads.Get(ctx, s.id)
	if err != nil {
		return h, nil, err
	}
	g, err := s.repo.Heads.Open(ctx, h, h.Latest())
	return h, g, err
}

// Add puts a whole pack in the cache, which need not be in the store yet. Any goroutine may call it.
func (s *Cache) Add(key string, pack []byte) error { return s.packs.Add(key, pack) }

// TopUp fetches what the cache lacks of one space of g.
func (s *Cache) TopUp(ctx context.Context, g *packstore.Generation, space string) error {
	return s.packs.TopUp(ctx, g, space)
}

// Follow is like [Cache.Stock], but copies whole packs as the manifest lists them. That takes more room
// and far less processor time, since it reads no index. It also returns how many bytes it has fetched.
// Nothing is verified until it is read. Limit is told how much the last few generations have stored.
func (s *Cache) Follow(ctx context.Context, limit func(recent uint64) uint64) (size, fetched uint64, _ error) {
	cut := s.Provisional() // First, so that the head is no older.
	h, err := s.repo.Heads.Get(ctx, s.id)
	if err != nil || h.Latest().Generation == 0 {
		return 0, 0, err
	}
	s.tell(cut.Base)
	if !cut.Follows(h) && ctx.Err() == nil {
		s.Forget(cut)
	}
	if s.Receiving() { // A hot actor cannot wait for a copy that is slow, or does not fit.
		s.noteFollowed(h)
	}
	if size, fetched, err = s.packs.Follow(ctx, h.Latest().Manifest, limit); err == nil {
		s.noteFollowed(h)
	}
	return size, fetched, err
}

// FollowOffer is [Cache.Follow] for the generation that the newest offer builds on, and reads no head. It does nothing unless
// that is news. It is of no use before a first Follow.
func (s *Cache) FollowOffer(ctx context.Context, limit func(recent uint64) uint64) (size, fetched uint64, _ error) {
	base := s.Provisional().Base
	if base == (format.Ref{}) || !s.tell(base) {
		return 0, 0, nil
	}
	s.mu.Lock()
	if s.followed != (format.Ref{}) {
		s.followed = base
	}
	s.mu.Unlock()
	size, fetched, err := s.packs.Follow(ctx, base, limit)
	if ctx.Err() != nil { // The next call goes on with it.
		s.tell(format.Ref{})
	}
	return size, fetched, err
}

// tell reports whether an offer's base is news.
func (s *Cache) tell(base format.Ref) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	news := s.told != base
	s.told = base
	return news
}

func (s *Cache) noteFollowed(h heads.Head) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.Locked() == nil {
		s.followed, s.ring = h.Latest().Manifest, h.Ring
	}
}

// HasKeys reports whether [Cache.Follow] has read a head whose keys the worker had. Any goroutine may call it.
func (s *Cache) HasKeys() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.followed != format.Ref{}
}

// Latest opens the cache's provisional cut, or else the generation that it has followed. It returns nil until it has followed one whose keys it had.
// Any goroutine may call it.
func (s *Cache) Latest(ctx context.Context) (*packstore.Generation, error) {
	s.mu.Lock()
	followed, ring := s.followed, s.ring
	s.mu.Unlock()
	if followed == (format.Ref{}) {
		return nil, nil
	}
	return s.repo.Packs.WithRing(ring).Open(ctx, cmp.Or(s.Provisional().Manifest, followed))
}
