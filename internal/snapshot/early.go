package snapshot

import (
	"context"
	"maps"
	"slices"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// An EarlyUpload is [Cache.Store] for a head that its silent owner still has. See journal/early-uploads.md.
// Run comes first, and then at most one of Take and Discard. Serves may be called beside Run.
type EarlyUpload struct {
	cache *Cache
	seen  heads.Head
	cut   heads.Provisional
	// prefix begins its keys, and losses is what the store had lost at its start.
	prefix, losses string

	// writer is nil if Run has named no key, and upload unless Run has succeeded.
	writer *Writer
	upload *Upload
}

// NewEarlyUpload returns that of the cache's cut by a node. It returns nil unless the cut is of the instance that seen names,
// follows seen, and is from an owner that spares the upload.
func (s *Cache) NewEarlyUpload(seen heads.Head, node string) *EarlyUpload {
	offer := s.held()
	if !offer.SparesEarly || !offer.Follows(seen) || offer.Epoch != seen.Epoch {
		return nil
	}
	return &EarlyUpload{cache: s, seen: seen, cut: offer.On(seen), prefix: seen.EarlyPrefix(node), losses: s.repo.Packs.Losses()}
}

// Run uploads the cut. It returns [blob.ErrFull] at once if the store is short of room, which an owner that lives may need.
func (e *EarlyUpload) Run(ctx context.Context, uploads blob.Link) (err error) {
	if e.cache.repo.Room(ctx) >= blob.Short {
		return blob.ErrFull
	}
	e.upload, err = e.cache.upload(ctx, e.seen, e.cut, uploads, func(w *Writer) { w.prefix, e.writer = e.prefix, w })
	return err
}

// Serves reports whether [Cache.Store] would make the same generation of p for claimed.
// No other claim may have come between, as [Cache.MakeRoom] spares no upload.
func (e *EarlyUpload) Serves(claimed heads.Head, p heads.Provisional) bool {
	return p.Manifest == e.cut.Manifest && p.Generation == e.cut.Generation && e.cut.Awaited(claimed) && claimed.Epoch == e.seen.Epoch+1 &&
		claimed.Keys.Fingerprint == e.seen.Keys.Fingerprint && e.cache.repo.Packs.Losses() == e.losses
}

// Take returns what [Cache.Store] would, or false unless Run has succeeded and the upload serves. From then on it may be committed.
func (e *EarlyUpload) Take(claimed heads.Head, p heads.Provisional) (_ heads.Provisional, _ Stats, taken bool) {
	if e.upload == nil || !e.Serves(claimed, p) {
		return p, Stats{}, false
	}
	return e.cache.noteStored(p, e.upload), e.upload.Stats, true
}

// Discard deletes the packs of an upload that has not been taken. The owner's sweeps find any that are left, once it has committed again.
func (e *EarlyUpload) Discard(ctx context.Context) error {
	w := e.writer
	if w == nil {
		return nil
	}
	w.mu.Lock()
	keys := slices.AppendSeq(slices.Clone(w.ledger.garbage), maps.Keys(w.ledger.issued))
	w.mu.Unlock()
	gc := e.cache.repo.GC
	return gc.Delete(ctx, gc.Warrant(e.seen, func(heads.Head) bool { return true }), keys)
}
