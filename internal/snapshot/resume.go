package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// This file lets the next worker carry on an instance's stream, if need be without the store.
//
// The instance's volume forgets the changes of each cut that is spooled or committed. So the next cut builds on the one that the
// spool's note names, and without a note on the last generation. A commit that a worker leaves in doubt is never repeated:
// its cut is still in the spool or in the volume's changes, and the next commit stores whatever the head then lacks.

// ErrSpoolLost means that an earlier worker had taken provisional cuts, whose changes are now in no generation and cannot be read.
var ErrSpoolLost = errors.New("the cuts that an earlier worker had spooled cannot be used")

// A headCopy is the head as the writer has last booked it. It is kept under headName, with copies of that generation's manifest and layers.
type headCopy struct {
	// Head is JSON, and Recovery the last after which its newest generation was found in the store.
	Head     []byte
	Recovery string
}

const headName = "head"

// Remember leaves the next worker what it needs to go on while the store is down. A writer does so by itself, except after a commit
// that has had no provisional cut to store, on Stet's own store. Those are too many, and must stay cheap.
func (w *Writer) Remember() error {
	if w.spool == nil || w.spool.HasCopy(headName) {
		return nil
	}
	w.mu.Lock()
	head, base, recovery := w.head.Head, w.base, w.audited.recovery
	w.mu.Unlock()
	if base.manifest.Generation == 0 {
		return nil
	}
	encoded, err := json.Marshal(head)
	if err == nil {
		err = w.copyRecords(head.Latest().Manifest, base, nil)
	}
	if err != nil {
		return err
	}
	err = w.spool.KeepCopy(headName, headCopy{encoded, recovery})
	names := []string{headName}
	for _, ref := range slices.Concat(base.manifest.Layers, w.noted, []format.Ref{head.Latest().Manifest}) {
		names = append(names, packstore.RecordName(ref))
	}
	w.spool.RetainCopies(names)
	return err
}

// copyRecords keeps copies of the manifest at ref and the layers of g, except those in some packs.
func (w *Writer) copyRecords(ref format.Ref, g *baseline, except []format.Ref) (err error) {
	lacks := func(ref format.Ref) bool {
		return !w.spool.HasCopy(packstore.RecordName(ref)) && !slices.ContainsFunc(except, func(whole format.Ref) bool { return whole.Key == ref.Key })
	}
	if lacks(ref) {
		err = w.spool.KeepCopy(packstore.RecordName(ref), g.manifest)
	}
	for _, l := range g.layers {
		if err == nil && lacks(l.Ref) {
			err = w.spool.KeepCopy(packstore.RecordName(l.Ref), l.Index.Columns())
		}
	}
	return err
}

// note tells the next worker that the cut of an offer, which is g, is the newest.
func (w *Writer) note(g *baseline, o *Offer) error {
	_ = errors.Join(w.Remember(), w.copyRecords(o.Manifest, g, o.Packs)) // Without those, it asks the store.
	err := w.spool.Note(packstore.Note{Ref: o.Manifest, Packs: o.Packs, Ran: o.Ran, Changed: o.Changed, Sequence: o.Cut.Sequence, Recovery: o.Recovery})
	if err == nil {
		w.noted = append(slices.Clone(g.manifest.Layers), o.Manifest)
	}
	return err
}

// settleSpool follows a commit.
func (w *Writer) settleSpool(remember bool) {
	w.mu.Lock()
	ahead, base, ref := w.tip != nil, w.base, w.head.Latest().Manifest
	w.mu.Unlock()
	if remember {
		_ = w.copyRecords(ref, base, nil) // First, so that the spool is without a head for no longer than it must be.
	}
	w.spool.DropCopy(headName) // Without the note, its generation would pass for the newest cut.
	if !ahead {
		w.spool.Clear()
		w.noted = nil
	}
	if remember {
		_ = w.Remember() // Otherwise the next worker asks the store.
	}
}

// UseSpool gives a new writer a spool. If an earlier worker has left a cut there, the first cut's changes must be against that.
// After [ErrSpoolLost] they must hold all that can have changed since the last commit, and the caller clears the spool once it has seen to that.
func (w *Writer) UseSpool(ctx context.Context, spool *packstore.Spool) error {
	w.spool, w.repo = spool, w.repo.on(w.repo.Packs.WithSpool(spool))
	if spool.ReadCopy(headName, &headCopy{}) == nil {
		spool.DropCopy(headName)
	}
	return w.takeUpSpool(ctx)
}

// takeUpSpool makes the cut that an earlier worker has noted the tip, unless that has been committed.
func (w *Writer) takeUpSpool(ctx context.Context) error {
	note, err := w.spool.Reopen()
	last := w.head.Latest().Cut
	ordered := note.Sequence > 0 && last.Epoch == w.epoch
	w.sequence = max(w.sequence, note.Sequence)
	if err == nil && note.Ref == (format.Ref{}) || ordered && note.Sequence <= last.Sequence && w.base.manifest.Generation > 0 {
		w.spool.Clear()
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrSpoolLost, err)
	}
	g, err := w.repo.openIndex(ctx, note.Ref)
	switch {
	case packstore.Lost(err):
		return fmt.Errorf("%w: %w", ErrSpoolLost, err)
	case err != nil:
		return err
	case !w.foundedLocked() || !ordered && g.manifest.Generation != w.head.NextGeneration():
		return ErrSpoolLost
	}
	w.tip = &tip{baseline: g, changed: note.Changed, ages: map[string]int64{}}
	for _, whole := range note.Packs {
		w.tip.ages[whole.Key] = 1
	}
	w.noted, w.audited.recovery, w.zero = append(slices.Clone(g.manifest.Layers), note.Ref), note.Recovery, time.Now().Add(-max(note.Ran, w.head.Ran))
	return nil
}

func (r *Repo) openIndex(ctx context.Context, ref format.Ref) (*baseline, error) {
	g, err := r.Packs.OpenIndex(ctx, ref)
	if err != nil {
		return nil, err
	}
	return &baseline{manifest: g.Manifest, layers: g.Layers, index: g.Index}, nil
}

// ResumeWriter is [Repo.NewWriter] and [Writer.UseSpool] without the store, from what an earlier worker has left: see [Writer.Remember].
// Booked is the last generation that any worker is known to have committed for the instance. After an error, those two may still work.
func (r *Repo) ResumeWriter(ctx context.Context, ring *keyring.Ring, spool *packstore.Spool, booked uint64) (*Writer, error) {
	var c headCopy
	var head heads.Head
	err := spool.ReadCopy(headName, &c)
	if err == nil {
		err = json.Unmarshal(c.Head, &head)
	}
	if err != nil {
		return nil, err
	} else if head.Generation < booked {
		return nil, fmt.Errorf("the spool knows generation %d, and not %d", head.Generation, booked)
	}
	r = r.on(r.Packs.WithRing(ring).WithSpool(spool))
	base, err := r.openIndex(ctx, head.Latest().Manifest)
	if err != nil {
		return nil, err
	}
	head.Ring = ring
	w := r.writerOn(heads.Tagged{Head: head}, ring, base)
	w.spool, w.adrift, w.audited = spool, true, lossNews{recovery: c.Recovery}
	if err := w.takeUpSpool(ctx); err != nil {
		return nil, err
	}
	return w, nil
}

// rejoin finds out what has become of the commit that the worker before a resumed writer may have left in doubt.
// Its swap changes nothing, except that such a commit can no longer land.
func (w *Writer) rejoin(ctx context.Context) error {
	w.mu.Lock()
	adrift, known := w.adrift, w.head.Head
	w.mu.Unlock()
	if !adrift {
		return nil
	}
	cur, err := w.repo.Heads.Existing(ctx, w.id)
	if err == nil {
		cur, err = w.repo.Heads.Swap(ctx, cur, w.Stalled, func(h *heads.Head, _ bool) error {
			if !w.owns(*h) {
				return heads.ErrDone
			}
			return nil
		})
	}
	var landed *baseline
	if err == nil && w.owns(cur.Head) && cur.CutByOwner() && cur.Generation == known.NextGeneration() {
		landed, err = w.repo.openIndex(ctx, cur.Latest().Manifest)
		if packstore.Lost(err) {
			landed, err = &baseline{}, nil
		}
	}
	if err != nil {
		return fmt.Errorf("read the head: %w", err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.adrift = false; landed != nil { // Any other change is for a swap or an audit to judge, as if no worker had restarted.
		w.adoptLocked(cur)
		w.base = landed
		w.spool.DropCopy(headName) // Otherwise the next commit in doubt would leave that two behind.
	}
	return nil
}

// tagged returns cur, or the head in the store if cur is from a headCopy or [Repo.NewWriterOn], on which no swap can be conditional.
func (w *Writer) tagged(ctx context.Context, cur heads.Tagged) (heads.Tagged, error) {
	if cur.ETag != "" {
		return cur, nil
	}
	return w.repo.Heads.Read(ctx, w.id)
}
