package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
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
	if missing = s.packs.Lacking(o.Packs); len(missing) > 0 {
		return missing, nil
	}
	for _, old := range s.offersLocked() {
		if len(o.HostFiles) > 0 && len(old.HostFiles) == 0 && old.standsFor(o) {
			o.fallback = cmp.Or(o.fallback, old)
		}
	}
	if o.Early {
		s.early = o
	} else if s.offer = o; s.early != nil && (s.early.Epoch != o.Epoch || s.early.Ran < o.Ran) {
		s.early = nil
	}
	s.pinLocked(o.Epoch)
	return nil, nil
}

// standsFor reports whether o follows exactly the heads that other does.
func (o *Offer) standsFor(other *Offer) bool {
	return o.Node == other.Node && o.Epoch == other.Epoch && o.Generation == other.Generation && o.Base == other.Base && o.Recovery == other.Recovery
}

// offersLocked returns all the cuts that the cache keeps.
func (s *Cache) offersLocked() (all []*Offer) {
	for _, o := range []*Offer{s.offer, s.early} {
		for ; o != nil; o = o.fallback {
			all = append(all, o)
		}
	}
	return all
}

// offerOf returns nil if the cache no longer has p.
func (s *Cache) offerOf(p heads.Provisional) *Offer {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.offersLocked() {
		if o.Manifest == p.Manifest {
			return o
		}
	}
	return nil
}

// Fallback returns an earlier cut that may be adopted in place of p if the store does not take p's host files, or the zero value.
// Any goroutine may call it.
func (s *Cache) Fallback(p heads.Provisional) heads.Provisional {
	if o := s.offerOf(p); o != nil && o.fallback != nil {
		return o.fallback.Provisional
	}
	return heads.Provisional{}
}

// pinLocked keeps the packs of the offers, and drops the other provisional ones of that epoch.
func (s *Cache) pinLocked(epoch uint64) {
	var packs []format.Ref
	for _, o := range s.offersLocked() {
		packs = append(packs, o.Packs...)
	}
	s.packs.Pin(heads.ProvisionalPrefix(s.id, epoch), packs)
}

// After returns the cache's provisional cut if that follows h, or else the zero value.
// An early offer whose base h shows to be committed becomes that cut. Any goroutine may call it.
func (s *Cache) After(h heads.Head) heads.Provisional {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.early != nil && s.early.Follows(h) {
		s.offer, s.early = s.early, nil
	}
	if s.offer == nil || !s.offer.Follows(h) {
		return heads.Provisional{}
	}
	return s.offer.Provisional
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

// HostFiles returns the [Offer.HostFiles] of p, or for the zero value those of all the cache's cuts. Any goroutine may call it.
func (s *Cache) HostFiles(p heads.Provisional) map[string]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	files := map[string]int64{}
	for _, o := range s.offersLocked() {
		if p.Generation == 0 || o.Manifest == p.Manifest {
			maps.Copy(files, o.HostFiles)
		}
	}
	return files
}

// Receiving reports whether the cache has packs that the store may lack. Any goroutine may call it.
func (s *Cache) Receiving() bool { return s.packs.Receiving() }

// forget lets go of a provisional cut, unless another has taken its place.
func (s *Cache) forget(p heads.Provisional) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.offer != nil && s.offer.Manifest == p.Manifest {
		if s.early != nil && s.early.Generation <= p.Generation+1 { // What has voided p was not its base's commit.
			s.early = nil
		}
		if s.offer = nil; s.early == nil {
			s.packs.Unpin()
		}
	}
}

// Upload verifies and stores the packs of p, so that [heads.Table.Adopt] may follow. The worker must have claimed the head.
// Like any upload, it leaves the store its margin if it makes the actor larger. Any goroutine may call it.
func (s *Cache) Upload(ctx context.Context, p heads.Provisional) (stored uint64, _ error) {
	o := s.offerOf(p)
	if o == nil {
		return 0, errNoOffer
	}
	stored = uint64(o.size())
	s.repo.learnMargins(ctx)
	allowed := allowance{margin: s.repo.charges.of(s.id) / marginParts, replaced: o.Replaced, spared: grace}
	cond := blob.Condition{Leave: allowed.mustLeave(o.size())}
	if s.repo.store.Free(ctx, freeFresh)-cond.Leave < int64(stored) {
		return 0, fmt.Errorf("a cut of %d bytes, of which %d replace others: %w", stored, o.Replaced, ErrMargin)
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
