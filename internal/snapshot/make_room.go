package snapshot

import (
	"context"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// Only a commit frees dead bytes, and those may be why the store has no room for the next cut. So after a refusal the writer
// commits its last generation again, with the live pages in fewer packs. See journal/bugs/dead-bytes-kept-a-store-full.md.

const (
	// A refused writer empties the packs of which one part in crampedParts is dead, if those hold a part in 2*crampedParts of its size.
	crampedParts = 8
	// mostRepeatMove bounds the stored bytes that one repetition copies.
	mostRepeatMove = 1 << 30
	// freeingTime is how long the store may take to give back the room of a refused upload.
	freeingTime = 5 * time.Second
)

// MakeRoom lets an upload that follows a refusal by a full store return an [Upload.Repeats] in place of its cut.
type MakeRoom struct {
	// Hold is as in [CommitOptions].
	Hold []uint64
}

// Repeats reports whether u has the last generation's cut again, and nothing of the one that was asked for. Its commit takes no name.
func (u *Upload) Repeats() bool { return u.repeated != nil }

// repeat uploads the last generation without its dead bytes. It returns nil and no error if that would free too little, or cannot be done.
// The generation may be an earlier instance's, unless the head's marks depend on its number or its manifest.
func (w *Writer) repeat(ctx context.Context, how MakeRoom) (*Upload, error) {
	w.mu.Lock()
	head, base := w.head.Head, w.base
	sound := w.audited == w.newsOf(head) && len(w.lost) == 0
	w.mu.Unlock()
	last := head.Latest()
	if !sound || head.Trial != nil || head.Borrowed() || head.NeverSaved() {
		return nil, nil
	}
	wasteful := w.freeable(base, how.Hold)
	if len(wasteful) == 0 {
		return nil, nil
	}
	g, err := w.repo.Packs.Open(ctx, last.Manifest)
	if err != nil || g.Manifest.Generation != base.manifest.Generation {
		return nil, err
	}
	if last.Cut.Epoch != w.epoch { // It is older than all of this epoch's cuts, so a follower's still follows it.
		last.Cut = heads.CutID{Epoch: w.epoch}
	}
	if w.readyCompaction() == nil {
		if _, err := w.compact(ctx, base, w.fitting(ctx, wasteful)); err != nil {
			return nil, err
		}
	}
	c := w.readyCompaction()
	if c == nil {
		return nil, nil
	}
	cut := Cut{State: g.State, Needs: g.Manifest.Needs, Footprint: g.Manifest.Footprint, At: g.Manifest.CutAt, Sequence: last.Cut.Sequence}
	for _, name := range g.Spaces() {
		cut.Changes = append(cut.Changes, page.Change{Space: name})
	}
	u, err := w.store(ctx, base, head.NextGeneration(), cut, func(*packer) (*draft, error) {
		d := base.draft(format.Index{})
		d.takeUp(c)
		return d, nil
	})
	if err != nil {
		return nil, err
	}
	u.spooled = &tip{baseline: base} // Later cuts are rebased as on any commit of an earlier one.
	last.Generation, last.Manifest, last.Name, last.Age = u.Generation, u.ref, "", max(0, wallclock.Now().Sub(last.Instant()))
	u.repeated = &last
	return u, nil
}

// freeable returns the packs of base that are worth emptying, the emptiest first.
func (w *Writer) freeable(base *baseline, hold []uint64) (packs []pack) {
	all := base.sizes()
	lasting, _ := w.lasting(base, all, "")
	var waste int64
	weighed := baseline{weight: base.weight, layers: base.layers, state: base.state}
	if weighed.weight.Packs == nil { // The writer has committed nothing yet.
		weighed.weight = format.WeightOf(base.index)
	}
	for key, live := range weighed.live() {
		info := base.manifest.Packs[key]
		p := pack{key, live, int64(info.Size), 1}
		_, stays := lasting[key]
		held := slices.ContainsFunc(hold, func(generation uint64) bool { return info.Generation <= generation })
		if dead := p.size - p.live; p.live > 0 && crampedParts*dead >= p.size && !stays && !held {
			packs, waste = append(packs, p), waste+dead
		}
	}
	if waste < max(leastWaste, all.total()/(2*crampedParts)) {
		return nil
	}
	slices.SortFunc(packs, byGain)
	return packs
}

// fitting returns those packs whose live bytes the store has room for, once it has got back that of the refused upload.
func (w *Writer) fitting(ctx context.Context, packs []pack) map[string]bool {
	var live int64
	for _, p := range packs {
		live += p.live
	}
	_ = w.deleteGarbage(ctx) // Or else it is swept.
	free := w.repo.store.Free(ctx, 0)
	for began := time.Now(); free < 2*min(live, maxMove) && time.Since(began) < freeingTime && timers.Sleep(ctx, freeingTime/20) == nil; {
		free = w.repo.store.Free(ctx, 0)
	}
	room := min(free*3/4, mostRepeatMove)
	if blob.Unmeasured(w.repo.store) {
		room = maxMove
	}
	victims := map[string]bool{}
	for _, p := range packs {
		if p.live <= room {
			victims[p.key], room = true, room-p.live
		}
	}
	return victims
}
