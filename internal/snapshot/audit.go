package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file keeps a writer from building on what the store has lost, in a recovery or without one.

// lossNews changes whenever the store may have lost something more.
type lossNews struct {
	// recovery is a head's mark, and losses is [packstore.Store.Losses].
	recovery, losses string
}

func (w *Writer) newsOf(h heads.Head) lossNews { return lossNews{h.Recovery, w.repo.Packs.Losses()} }

// vetTime bounds what [Writer.Vet] adds to a pause if the store does not answer.
const vetTime = time.Second

// errRecovered is how a commit's edit says that there is [lossNews] which the writer has not dealt with.
var errRecovered = errors.New("the store has been recovered")

// A LostError says that a generation would need pages which the store has lost. It is an [heads.ErrNotCommitted].
type LostError struct {
	// Spaces must be written again in full. It is empty if only the generation's own upload was lost.
	Spaces []string
	// Spooled says that it is the spool which has lost them.
	Spooled bool
}

func (e *LostError) Error() string {
	if e.Spooled {
		return "pages that waited for the store on the worker's disk cannot be read"
	}
	if len(e.Spaces) == 0 {
		return "the store has lost part of this upload"
	}
	return "the store has lost saved pages of " + strings.Join(e.Spaces[:min(len(e.Spaces), 3)], ", ")
}

func (e *LostError) Unwrap() error { return heads.ErrNotCommitted }

// Audit deals with a loss in the store before a commit would. It returns [heads.ErrFenced] if the instance must end,
// and otherwise whether the store still has the last generation that was committed.
func (w *Writer) Audit(ctx context.Context) (whole bool, _ error) {
	if err := w.rejoin(ctx); err != nil {
		return false, err
	}
	cur, err := w.repo.Heads.Read(ctx, w.id)
	if err != nil {
		return false, err
	}
	w.mu.Lock()
	known, base, lacked := w.head.Head, w.base, len(w.lost) > 0
	w.mu.Unlock()
	if !w.owns(cur.Head) || cur.NextGeneration() != known.NextGeneration() {
		_, err := w.fenced(ctx, cur)
		return false, err
	}
	if w.newsOf(cur.Head) == (lossNews{}) && !lacked {
		return true, nil
	}
	lost, err := w.repo.Packs.Missing(ctx, base.manifest.Reads(known.Latest().Manifest))
	if err != nil {
		return false, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	current := cur.Latest().Manifest == known.Latest().Manifest
	if current {
		w.adoptLocked(cur)
	}
	if len(lost) == 0 && w.tip == nil { // A disk has come back.
		w.lost = nil
	}
	w.noteLostLocked(lost)
	return current && len(lost) == 0, nil
}

// Vet is for a caller who could not go on after a refused commit. If the store may have lost something, it does now what
// [Writer.Commit] would, with again as in [CommitOptions]. It leaves an outage to the commit.
func (w *Writer) Vet(ctx context.Context, u *Upload, again func(context.Context) error) error {
	brief, cancel := context.WithTimeout(ctx, vetTime)
	defer cancel()
	var asking sync.WaitGroup
	asking.Go(func() { w.repo.Packs.FreshLosses(brief) })
	cur, _ := w.repo.Heads.Read(brief, w.id)
	asking.Wait()
	w.mu.Lock()
	audited := w.audited
	w.mu.Unlock()
	if !w.owns(cur.Head) || w.newsOf(cur.Head) == audited {
		return nil
	}
	lost, err := w.auditUpload(ctx, cur.Head, u, false, again)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.noteLostLocked(lost)
	return err
}

// void uses up the number of a last commit that an audit has refused, so that [heads.Table.Finish] cannot make it either.
// It returns the refusal, which is an [ErrVoid] unless the commit has landed.
func (w *Writer) void(ctx context.Context, cur heads.Tagged, mine heads.Kept, refusal error) (heads.Tagged, error) {
	cur, err := w.repo.Heads.Swap(ctx, cur, w.Stalled, func(h *heads.Head, _ bool) error {
		switch {
		case h.Has(mine) || w.owns(*h) && h.Used == mine.Generation:
			return heads.ErrDone
		case !w.owns(*h) || h.NextGeneration() != mine.Generation:
			return heads.ErrFenced
		}
		h.Used = mine.Generation
		return nil
	})
	if err != nil || cur.Has(mine) {
		return cur, cmp.Or(err, refusal)
	}
	return cur, fmt.Errorf("%w: %w", ErrVoid, refusal)
}

// noteLostLocked has the next upload do without some packs.
func (w *Writer) noteLostLocked(lost map[string]bool) {
	if len(lost) > 0 {
		w.lost, w.compaction = lost, nil
	}
}

// auditUpload returns an [heads.ErrNotCommitted] unless the store has all that u needs, and the packs that it lacks of u and of its base.
// Like a commit, it waits out an outage.
func (w *Writer) auditUpload(ctx context.Context, h heads.Head, u *Upload, landed bool, again func(context.Context) error) (lost map[string]bool, _ error) {
	keys := u.next.manifest.Reads(u.ref)
	if !landed {
		keys = slices.DeleteFunc(keys, func(key string) bool { return key == u.deferred.PackKey })
	}
	w.mu.Lock()
	inherited := slices.Collect(maps.Keys(w.base.manifest.Packs))
	w.mu.Unlock()
	var image error
	err := heads.Insist(ctx, w.Stalled, func() (err error) {
		if lost, err = w.repo.Packs.Missing(ctx, slices.Concat(keys, inherited)); err != nil {
			return err
		}
		if image = w.repo.Images.Check(ctx, w.repo.Packs.NewChecker(false), h.Spec, w.repo.Packs.Ring()); !heads.IsDamage(image) {
			return image
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case slices.ContainsFunc(keys, func(key string) bool { return lost[key] }):
		return lost, &LostError{Spaces: slices.Sorted(maps.Keys(u.next.lacking(lost)))}
	case image != nil:
		return nil, fmt.Errorf("%w: the store has lost the actor's image: %w", heads.ErrNotCommitted, image)
	case again != nil:
		if err := again(ctx); err != nil {
			return nil, fmt.Errorf("%w: %w", heads.ErrNotCommitted, err)
		}
	}
	return nil, nil
}

// lacking returns the pages of each space that cannot be read without some packs.
func (g *baseline) lacking(packs map[string]bool) map[string]page.Ranges {
	lacking := map[string]page.Ranges{}
	for name, s := range g.index.In(packs) {
		name = strings.TrimPrefix(name, format.PatchPrefix)
		lacking[name] = lacking[name].Union(s.Ranges())
	}
	return lacking
}

// without returns a base that reads nothing of the lost packs, or a [*LostError] unless changes replace all that those held.
func (g *baseline) without(lost map[string]bool, changes []page.Change) (*baseline, error) {
	lacking := g.lacking(lost)
	var short []string
	for _, c := range changes {
		if !c.Reset && len(lacking[c.Space].Subtract(c.Written).Subtract(c.Discarded)) > 0 {
			short = append(short, c.Space)
		}
	}
	if len(short) > 0 {
		return nil, &LostError{Spaces: short}
	}
	gone := format.Index{}
	for name, ranges := range lacking {
		for _, r := range ranges {
			gone[name] = append(gone[name], format.Extent{Range: r, Frame: format.Absent})
		}
		gone[format.PatchPrefix+name] = gone[name]
	}
	rest := g.index.Under(gone, true)
	return &baseline{manifest: g.manifest, index: rest, layers: []format.Layer{{Index: rest}}, largest: g.largest}, nil
}
