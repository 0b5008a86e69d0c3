package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// This file lets the next worker carry on a writer that runs ahead, without asking the store.

// A baseCopy is all that such a writer knows from the store. It lies in the spool from the first provisional cut
// on a base until the next commit begins, so it never describes a base that a swap may have replaced.
type baseCopy struct {
	// Head is JSON, and Recovery the last after which the base was found in the store.
	Head     []byte
	Recovery string
	Manifest format.Manifest
	// Layers has those of the base and of the tip that are not in the spool. Later tips on that base read no others.
	Layers []layerCopy
}

type layerCopy struct {
	Ref    format.Ref
	Stored format.StoredLayer
}

// copyBase gives the spool a baseCopy for a tip, unless it has one.
func (w *Writer) copyBase(tip *baseline) error {
	w.copying.Lock()
	defer w.copying.Unlock()
	if w.spool.HasBase() || w.swapping.Load() {
		return nil
	}
	w.mu.Lock()
	head, base, audited := w.head.Head, w.base, w.audited
	w.mu.Unlock()
	c := baseCopy{Recovery: audited.recovery, Manifest: base.manifest}
	for _, l := range slices.Concat(base.layers, tip.layers) {
		if len(w.spool.Among([]string{l.Ref.Key})) == 0 && c.layer(l.Ref) == nil {
			c.Layers = append(c.Layers, layerCopy{l.Ref, l.Index.Columns(version.Current)})
		}
	}
	var err error
	if c.Head, err = json.Marshal(head); err != nil {
		return err
	}
	return w.spool.KeepBase(c)
}

// doubtBase takes the spool's baseCopy away, and lets it have no other until the swap that follows has been booked.
func (w *Writer) doubtBase() {
	w.copying.Lock()
	defer w.copying.Unlock()
	if w.swapping.Store(true); w.spool != nil && w.spool.HasBase() {
		w.spool.DropBase()
	}
}

func (c *baseCopy) layer(ref format.Ref) *format.StoredLayer {
	if i := slices.IndexFunc(c.Layers, func(l layerCopy) bool { return l.Ref == ref }); i >= 0 {
		return &c.Layers[i].Stored
	}
	return nil
}

// open returns the generation of m, whose layers are in c or in the spool that packs reads.
func (c *baseCopy) open(ctx context.Context, packs *packstore.Store, m format.Manifest) (*baseline, error) {
	g := &baseline{manifest: m}
	for _, ref := range m.Layers {
		stored := c.layer(ref)
		if stored == nil {
			if err := packs.Record(ctx, ref, &stored); err != nil {
				return nil, err
			}
		}
		index, err := stored.Index()
		if err != nil {
			return nil, err
		}
		g.layers, g.index = append(g.layers, format.Layer{Index: index, Ref: ref}), g.index.Under(index, true)
	}
	return g, nil
}

var errOtherBase = errors.New("the head has changed since the last provisional cut")

// ResumeWriter carries on the writer that an earlier worker has left ahead of the store, which it does not ask.
// The first cut's changes must be against the spool's, and must be spooled before any promotion. Now is the head, if the caller knows it.
// After an error, [Repo.NewWriter] and [Writer.UseSpool] may still work.
func (r *Repo) ResumeWriter(ctx context.Context, ring *keyring.Ring, spool *packstore.Spool, now *heads.Head) (*Writer, error) {
	var c baseCopy
	var head heads.Head
	note, err := spool.Reopen(&c)
	if err == nil {
		err = json.Unmarshal(c.Head, &head)
	}
	if err != nil {
		return nil, err
	}
	if next := (heads.Provisional{Kept: heads.Kept{Generation: head.NextGeneration()}, Base: head.Latest().Manifest, Recovery: c.Recovery}); now != nil && !next.Awaited(*now) {
		return nil, errOtherBase
	}
	r = r.on(r.Packs.WithRing(ring).WithSpool(spool))
	manifest, err := r.Packs.Manifest(ctx, note.Ref)
	if err != nil {
		return nil, err
	}
	base, baseErr := c.open(ctx, r.Packs, c.Manifest)
	newest, err := c.open(ctx, r.Packs, manifest)
	if err := errors.Join(baseErr, err); err != nil {
		return nil, err
	}
	head.Ring = ring
	w := r.writerOn(heads.Tagged{Head: head}, ring, base)
	w.spool, w.resumed, w.audited, w.zero = spool, true, lossNews{recovery: c.Recovery}, time.Now().Add(-note.Ran)
	w.tip = &tip{baseline: newest, changed: note.Changed, ages: map[string]int64{}}
	for _, whole := range note.Packs {
		w.tip.ages[whole.Key] = 1
	}
	return w, nil
}

// tagged returns cur, or the head in the store if cur is from a baseCopy, on which no swap can be conditional.
func (w *Writer) tagged(ctx context.Context, cur heads.Tagged) (heads.Tagged, error) {
	if cur.ETag != "" {
		return cur, nil
	}
	return w.repo.Heads.Read(ctx, w.id)
}
