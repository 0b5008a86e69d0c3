package snapshot

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
)

// A Cut is the content of a new generation.
type Cut struct {
	State []byte
	Needs json.RawMessage
	At    time.Time
	// Changes has one entry for each space of the generation. Other spaces are dropped.
	Changes []page.Change
	// Throttle, if not nil, paces the upload.
	Throttle Throttle
	// Urgent leaves compaction to a later generation.
	Urgent bool
	// Frugal says that bandwidth is short, so that only the emptiest packs are worth compacting,
	// and small savings from patches are worth their memory.
	Frugal bool
	// Patchable returns how many bytes of a space may be watched for changes that fit in a patch.
	// It must be nil or return 0 unless every worker reads [Format].
	Patchable func(space string) uint64
}

// A Throttle returns once n more bytes may be sent.
type Throttle func(ctx context.Context, n int) error

// Stats is what a generation cost.
type Stats struct {
	// ChangedBytes counts the pages that were stored, before compression.
	ChangedBytes uint64
	// StoredBytes counts all that was uploaded.
	StoredBytes uint64
}

// An Upload is a generation that is durable but not yet committed.
type Upload struct {
	Stats
	// Generation is the number that it will have.
	Generation uint64

	next *Generation
	ref  Ref
}

// Upload stores cut as the successor of the last committed generation.
// After an error nothing has changed, and the next cut must include this one's changes.
func (w *Writer) Upload(ctx context.Context, cut Cut) (*Upload, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w.mu.Lock()
	base, head := w.base, w.head.Head
	w.mu.Unlock()

	generation := head.Generation + 1
	p := newPacker(ctx, w.repo, cut.Throttle, w.newKey)
	u, err := w.pack(p, base, head, cut)
	if err != nil {
		err = firstCause(p.ctx, err)
		cancel()
		_ = p.finish() // Only to wait for the uploads, which were just cancelled.
	} else {
		err = p.finish()
	}
	if err != nil {
		w.abandon(p)
		return nil, fmt.Errorf("upload generation %d: %w", generation, err)
	}
	return u, nil
}

// firstCause prefers the failure that ended ctx to the errors that followed from it.
func firstCause(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// addChanges packs the pages of a cut, and returns the layer that takes old to it.
func (w *Writer) addChanges(p *packer, old index, cut Cut) (index, error) {
	w.prints = printsFor(w.prints, cut)
	var work errgroup.Group
	work.SetLimit(parallelFrames)
	for _, c := range cut.Changes {
		in := input{name: c.Space, data: c.Data, bases: old[c.Space], patches: old[patchPrefix+c.Space], prints: w.prints[c.Space]}
		p.addPages(&work, in, c.Written)
	}
	if err := work.Wait(); err != nil || p.ctx.Err() != nil {
		return nil, firstCause(p.ctx, err)
	}
	gone := discards(old, cut.Changes)
	for name, s := range w.prints {
		s.trim(gone[name], cut.Frugal)
	}
	return gone.under(p.takeIndex(), false), nil
}

// pack adds the pages, then the records, of the generation that follows base and head.
func (w *Writer) pack(p *packer, base *Generation, head Head, cut Cut) (*Upload, error) {
	change, err := w.addChanges(p, base.index, cut)
	if err != nil {
		return nil, err
	}
	number := head.Generation + 1
	next := &Generation{repo: p.repo, index: base.index.under(change, true)}

	live := next.index.liveBytes()
	var victims map[string]bool
	if w.earned += p.stats.StoredBytes; !cut.Urgent {
		victims, w.earned = pickVictims(base, live, head, w.earned, cut.Frugal), 0
	}
	dirty := len(base.layers)
	if len(victims) > 0 {
		moved, err := p.compact(next.index, victims)
		if err != nil {
			return nil, err
		}
		change, next.index = change.under(moved, false), next.index.under(moved, true)
		live = next.index.liveBytes()
		if i := slices.IndexFunc(base.layers, func(l layer) bool { return victims[l.ref.Key] }); i >= 0 {
			dirty = i
		}
	}
	next.layers = stack(base.layers, change, dirty)

	m := manifest{Version: next.index.format(), Generation: number, CutAt: cut.At, Needs: cut.Needs, Packs: map[string]packInfo{}}
	for i := range next.layers {
		l := &next.layers[i]
		if l.ref == (Ref{}) {
			if l.ref, err = p.addRecord(l.index.columns()); err != nil {
				return nil, err
			}
		}
		m.Layers = append(m.Layers, l.ref)
		live[l.ref.Key] += l.ref.Length
	}
	if m.State, err = p.addRecord(cut.State); err != nil {
		return nil, err
	}
	for key := range live {
		m.Packs[key] = base.manifest.Packs[key]
	}
	for key, size := range p.sizes {
		m.Packs[key] = packInfo{Size: size, Generation: number}
	}
	next.manifest = m
	ref, err := p.addRecord(m)
	return &Upload{Stats: p.stats, Generation: number, next: next, ref: ref}, err
}

// discards returns a layer that marks absent what changes take out of old.
func discards(old index, changes []page.Change) index {
	gone := make(map[string]page.Ranges, len(old))
	for name := range old {
		gone[name] = page.All()
	}
	for _, c := range changes {
		if c.Reset {
			c.Discarded = page.All()
		}
		gone[c.Space] = c.Discarded.Subtract(c.Written)
		gone[patchPrefix+c.Space] = gone[c.Space]
	}
	x := index{}
	for name, ranges := range gone {
		for _, r := range old[name].within(ranges).ranges() {
			x[name] = append(x[name], extent{Range: r, frame: absent})
		}
	}
	return x
}
