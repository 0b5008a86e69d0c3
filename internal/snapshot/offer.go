package snapshot

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file is the follower's side of provisional cuts.

// takeoverUploads is how many packs a follower stores at once. Its actor stands still meanwhile.
const takeoverUploads = 16

var errNoOffer = errors.New("the follower no longer has that cut")

// Take makes o the cache's provisional cut, unless it lacks some of its packs, which it then returns. Only
// then does it drop the packs of the cut before. Any goroutine may call it.
func (s *Cache) Take(o *Offer) (missing []string, _ error) {
	prefix := heads.ProvisionalPrefix(s.id, o.Epoch)
	for _, whole := range o.Packs {
		if !strings.HasPrefix(whole.Key, prefix) {
			return nil, fmt.Errorf("%q is no pack of a provisional cut of that epoch", whole.Key)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.offer; old != nil && old.Node == o.Node && old.Epoch == o.Epoch && old.Generation >= o.Generation && old.Ran > o.Ran {
		return nil, errors.New("a later cut has overtaken it")
	}
	if missing = s.packs.Lacking(o.Packs); len(missing) == 0 {
		s.offer = o
		s.packs.Pin(prefix, o.Packs)
	}
	return missing, nil
}

// Provisional returns the newest cut that the cache has taken, or the zero value. Any goroutine may call it.
func (s *Cache) Provisional() heads.Provisional {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.offer == nil {
		return heads.Provisional{}
	}
	return s.offer.Provisional
}

// Receiving reports whether the cache has packs that the store may lack. Any goroutine may call it.
func (s *Cache) Receiving() bool { return s.packs.Receiving() }

// forget lets go of a provisional cut, unless another has taken its place.
func (s *Cache) forget(p heads.Provisional) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.offer != nil && s.offer.Manifest == p.Manifest {
		s.offer = nil
		s.packs.Unpin()
	}
}

// Upload verifies and stores the packs of p, so that [heads.Table.Adopt] may follow. The worker must have claimed the head.
// Like any upload it leaves the store its margin. Any goroutine may call it.
func (s *Cache) Upload(ctx context.Context, p heads.Provisional) (stored uint64, _ error) {
	s.mu.Lock()
	o := s.offer
	s.mu.Unlock()
	if o == nil || o.Manifest != p.Manifest {
		return 0, errNoOffer
	}
	for _, whole := range o.Packs {
		stored += whole.Length
	}
	s.repo.learnMargins(ctx)
	cond := blob.Condition{Leave: max(int64(stored), s.repo.charges.of(s.id)) / marginParts}
	if s.repo.store.Free(ctx, freeFresh)-cond.Leave < int64(stored) {
		return 0, ErrMargin
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(takeoverUploads)
	for i := 0; i < len(o.Packs) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			buffer, whole := packBuffers.Get(), o.Packs[i]
			defer packBuffers.Put(buffer)
			pack, err := s.packs.Pack(whole, buffer[:0])
			if err != nil {
				return err
			}
			return s.repo.Packs.PutPack(ctx, whole.Key, pack, cond, func() {})
		})
	}
	group.Go(ctx.Err) // Some may not have been begun.
	return stored, group.Wait()
}
