package snapshot

import (
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// A commit stores a large pack of the spool as it is, if densePercent of that are live. The follower has the pack already,
// so a burst is neither encoded again nor sent there twice, and its mirror stays as it is. See journal/whole-packs.md.
const densePercent = 85

// storeDense stores such packs of a draft, and takes them out of those that are to be emptied.
func (w *Writer) storeDense(p *packer, d *draft, emptied map[string]bool, fed bool) error {
	if w.spool == nil || len(emptied) == 0 || w.deadPercent(p) == 0 {
		return nil
	}
	live, least := d.from.weightUnder(d.change).Packs, uint64(p.ownPack()/2)
	var work errgroup.Group
	work.SetLimit(2)
	for _, whole := range w.spool.Among(slices.Sorted(maps.Keys(emptied))) {
		if whole.Length >= least && 100*uint64(live[whole.Key]) >= densePercent*whole.Length && p.ctx.Err() == nil && w.issueWhole(whole.Key) {
			delete(emptied, whole.Key)
			work.Go(func() error { return p.addWhole(whole, fed) })
		}
	}
	return work.Wait()
}

// issueWhole reports whether a pack of the spool may be stored under its key, and if so books that.
// It may be so only once, as the deletion that follows a failed commit could land after a second upload. An earlier worker may have done it for its own.
func (w *Writer) issueWhole(key string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, stored := w.base.manifest.Packs[key]; stored || !w.wrote(key) || !format.IsSpooled(key) || w.ledger.whole[key] {
		return false
	}
	w.ledger.issued[key], w.ledger.whole[key] = true, true
	return true
}
