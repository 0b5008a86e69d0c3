package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// This file lets the next worker carry on a writer that runs ahead, without asking the store.

// A baseCopy is all that such a writer knows from the store. A provisional cut leaves it in the spool, and
// the beginning and the end of a commit take it away. So no swap but the one that it names can have replaced its base.
type baseCopy struct {
	// Head is JSON, and Recovery the last after which the base was found in the store.
	Head     []byte
	Recovery string
	Manifest format.Manifest
	// Layers has those of the base, the tip and the swap that are not in the spool. Later tips on that base read no others.
	Layers []layerCopy
	// Swap is nil unless one is under way.
	Swap *swapCopy
}

// A pendingSwap is that of a commit which has begun and is not booked.
type pendingSwap struct {
	upload *Upload
	memo   []byte
}

// A swapCopy is the pendingSwap of a promotion.
type swapCopy struct {
	Ref format.Ref
	Cut heads.CutID
	// Next is the manifest at Ref, and Promoted that of the provisional cut which it holds.
	Next, Promoted format.Manifest
	Changed        uint64
	Moved          []relocatedCopy
	Memo           []byte
	// Pack, if not empty, is in no store yet: the swap itself carries it to PackKey.
	PackKey string
	Pack    []byte
}

type relocatedCopy struct {
	From, To format.Ref
	Pages    uint32
	Codec    format.Codec
	Live     uint64
	First    int
}

func (s *pendingSwap) copy() *swapCopy {
	u := s.upload
	c := &swapCopy{
		Ref: u.ref, Cut: u.cut, Next: u.next.manifest, Promoted: u.promoted.manifest, Changed: u.promoted.changed,
		Memo: s.memo, PackKey: u.deferred.PackKey, Pack: u.deferred.Pack,
	}
	for from, r := range u.moved {
		c.Moved = append(c.Moved, relocatedCopy{from, r.to.Ref, r.to.Pages, r.to.Codec, r.live, r.first})
	}
	return c
}

// open undoes [pendingSwap.copy], given the generation of Next.
func (c *swapCopy) open(next *baseline) *pendingSwap {
	moved, frames := relocation{}, map[format.Ref]*format.Frame{}
	for _, r := range c.Moved {
		if frames[r.To] == nil {
			frames[r.To] = &format.Frame{Ref: r.To, Pages: r.Pages, Codec: r.Codec}
		}
		moved[r.From] = &relocated{to: frames[r.To], live: r.Live, first: r.First}
	}
	promoted := &tip{baseline: &baseline{manifest: c.Promoted}, changed: c.Changed}
	return &pendingSwap{memo: c.Memo, upload: &Upload{
		Stats: Stats{ChangedBytes: c.Changed}, Generation: c.Next.Generation, cut: c.Cut, next: next, ref: c.Ref,
		deferred: blob.Commit{PackKey: c.PackKey, Pack: c.Pack}, promoted: promoted, moved: moved,
	}}
}

type layerCopy struct {
	Ref    format.Ref
	Stored format.StoredLayer
}

// copyBase gives the spool a baseCopy for a tip, unless it has one.
func (w *Writer) copyBase(tip *baseline) error {
	w.copying.Lock()
	defer w.copying.Unlock()
	swap := w.swapping
	if w.spool.HasBase() || swap != nil && swap.upload.promoted == nil {
		return nil
	}
	w.mu.Lock()
	head, base, audited := w.head.Head, w.base, w.audited
	w.mu.Unlock()
	c := baseCopy{Recovery: audited.recovery, Manifest: base.manifest}
	layers := slices.Concat(base.layers, tip.layers)
	if swap != nil {
		c.Swap, layers = swap.copy(), append(layers, swap.upload.next.layers...)
	}
	for _, l := range layers {
		if len(w.spool.Among([]string{l.Ref.Key})) == 0 && c.layer(l.Ref) == nil {
			c.Layers = append(c.Layers, layerCopy{l.Ref, l.Index.Columns()})
		}
	}
	var err error
	if c.Head, err = json.Marshal(head); err != nil {
		return err
	}
	return w.spool.KeepBase(c)
}

// setSwapping notes the commit that is about to be sent, or with nil that it is booked, and takes away the baseCopy that this outdates.
func (w *Writer) setSwapping(swap *pendingSwap) {
	w.copying.Lock()
	defer w.copying.Unlock()
	repeated := swap != nil && w.swapping != nil && swap.upload == w.swapping.upload
	if w.swapping = swap; !repeated && w.spool != nil && w.spool.HasBase() {
		w.spool.DropBase()
	}
}

// Unfinished returns the promotion whose swap an earlier worker has left in doubt, with its [CommitOptions.Memo], or nil.
// A resumed writer must commit it again before any upload, promotion or audit. Its swap then lands at most once.
func (w *Writer) Unfinished() (_ *Upload, memo []byte) {
	w.copying.Lock()
	defer w.copying.Unlock()
	if w.swapping == nil {
		return nil, nil
	}
	return w.swapping.upload, w.swapping.memo
}

// describes reports whether now has the newest generation of copied, which is c's head, or that of c's swap.
func (c *baseCopy) describes(copied, now heads.Head) bool {
	awaited := func(generation uint64, base format.Ref) bool {
		return heads.Provisional{Kept: heads.Kept{Generation: generation}, Base: base, Recovery: c.Recovery}.Awaited(now)
	}
	return awaited(copied.NextGeneration(), copied.Latest().Manifest) || c.Swap != nil && awaited(c.Swap.Next.Generation+1, c.Swap.Ref)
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
// See [Writer.Unfinished] too. After an error, [Repo.NewWriter] and [Writer.UseSpool] may still work.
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
	if now != nil && !c.describes(head, *now) {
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
	if c.Swap != nil {
		next, err := c.open(ctx, r.Packs, c.Swap.Next)
		if err != nil {
			return nil, err
		}
		w.swapping = c.Swap.open(next)
	}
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
