package snapshot

import (
	"context"
	"fmt"
	"maps"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// Store uploads the cache's cut p as the next generation of claimed, a head that names this worker, whatever generation p was built on.
// It shares the packs that the head's newest generation reads, and copies the live pages of all others, from the cache or else the store.
// Like any upload, it leaves the store its margin. It returns p with the new manifest, for [heads.Table.Adopt]. Any goroutine may call it.
func (s *Cache) Store(ctx context.Context, claimed heads.Head, p heads.Provisional, uploads blob.Link) (heads.Provisional, Stats, error) {
	if err := claimed.Locked(); err != nil {
		return p, Stats{}, err
	}
	repo := s.repo.on(s.repo.Packs.WithRing(claimed.Ring).WithUploads(uploads))
	g, err := repo.Packs.Open(ctx, p.Manifest)
	if err != nil {
		return p, Stats{}, fmt.Errorf("read the follower's cut: %w", err)
	}
	base, lost, err := repo.soundBase(ctx, claimed)
	if err != nil {
		return p, Stats{}, err
	}
	from := &baseline{manifest: g.Manifest, layers: g.Layers, index: g.Index}
	emptied := from.beyond(base)
	maps.Copy(emptied, lost)
	cut := Cut{State: g.State, Needs: g.Manifest.Needs, Footprint: g.Manifest.Footprint, At: g.Manifest.CutAt}
	for _, name := range g.Spaces() {
		cut.Changes = append(cut.Changes, page.Change{Space: name})
	}

	w := repo.writerOn(heads.Tagged{Head: claimed}, claimed.Ring, base)
	repo.learnMargins(ctx)
	w.short.Store(repo.Room(ctx) >= blob.Short)
	u, err := w.store(ctx, base, p.Generation, from.since(base, emptied, cut), func(packer *packer) (*draft, error) {
		packer.uploads.SetLimit(takeoverUploads)
		d := from.draft(format.Index{})
		// The link bounds a takeover, so it sends fewer dead pages than a checkpoint. See journal/takeover-upload.md.
		_, err := d.empty(packer, emptied, w.deadPercent(packer)/2)
		return d, err
	})
	if err != nil {
		return p, Stats{}, err
	}
	p.Manifest = u.ref
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stored = u
	return p, u.Stats, nil
}

// TakeStored returns, once, the index of the generation at manifest if [Cache.Store] has made that, and otherwise nil.
// It is for [Repo.NewWriterOn]. Any goroutine may call it.
func (s *Cache) TakeStored(manifest format.Ref) *packstore.Generation {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.stored
	s.stored = nil
	if u == nil || u.ref != manifest {
		return nil
	}
	return &packstore.Generation{Manifest: u.next.manifest, Layers: u.next.layers, Index: u.next.index}
}

// soundBase returns the newest generation of h, and those of its packs that the store has lost. One that cannot be opened counts as empty.
func (r *Repo) soundBase(ctx context.Context, h heads.Head) (_ *baseline, lost map[string]bool, _ error) {
	g, err := r.Packs.Open(ctx, h.Latest().Manifest)
	if packstore.Lost(err) {
		return &baseline{}, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	if r.Packs.Losses() != "" {
		lost, err = r.Packs.Missing(ctx, g.Manifest.Reads(h.Latest().Manifest))
	}
	return &baseline{manifest: g.Manifest, layers: g.Layers, index: g.Index}, lost, err
}
