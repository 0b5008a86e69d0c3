package snapshot

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A Cut is the content of a new generation.
type Cut struct {
	// State must not be changed afterwards.
	State     []byte
	Needs     json.RawMessage
	Footprint format.Footprint
	At        time.Time
	// Sequence is the least that its [heads.CutID] may have. It must exceed those of all cuts that earlier workers have taken of the instance.
	Sequence uint64
	// Name is the one that its commit will give it.
	Name string
	// Changes has one entry for each space of the generation. Other spaces are dropped.
	Changes []page.Change
	// Patchable returns how many bytes of a space may be watched for changes that fit in a patch.
	Patchable func(space string) uint64
	// Defer lets a small generation be stored by its commit, in one call, which may then fail with [heads.ErrNotCommitted].
	Defer bool
	// Beside, if not nil, is given each pack while that is being stored. See [Cache.Add].
	Beside func(ctx context.Context, key string, pack []byte)
	// Fed says that its receiver has been sent the spool, and so needs none of that one's packs.
	Fed bool
	// NewFollower says that all of the spool is about to be sent again, dead pages included.
	NewFollower bool
	// MakeRoom may be nil.
	MakeRoom *MakeRoom
}

// Stats is what a generation cost.
type Stats struct {
	// ChangedBytes counts the changed pages that were stored, before compression.
	ChangedBytes uint64
	// StoredBytes counts all that was uploaded.
	StoredBytes uint64
	// GrownBytes is the part of that by which the actor is larger than this writer has ever seen it.
	GrownBytes uint64
}

// An Upload is a generation that is not yet committed. It is durable, unless its cut was deferred.
type Upload struct {
	Stats
	// Generation is the number that it will have.
	Generation uint64

	// cut has no changes.
	cut   Cut
	epoch uint64
	// churn adds up the changes of all cuts since the last generation.
	churn uint64
	next  *baseline
	ref   format.Ref
	// growth is what it adds to all that stays stored.
	growth int64
	// deferred holds its one pack, if that has not been stored.
	deferred blob.Commit
	// compaction is the one that it takes up, or nil.
	compaction *compaction
	// spooled is the provisional cut that it holds, or nil, and moved says where that one's pages now are.
	spooled *tip
	moved   relocation
	// repeated is nil unless it [Upload.Repeats].
	repeated *heads.Kept
}

// A baseline is a generation as its writer knows it: what the next cut's changes are against.
type baseline struct {
	manifest format.Manifest
	layers   []format.Layer
	index    format.Index
	state    stateBase
	// weight and largest are zero in the one that the writer began with.
	// Largest is the most stored bytes that its pages or an earlier one's have taken.
	weight  format.Weight
	largest int64
	// granted is the size that its successor may have however full the store is, or 0 if that is yet to be decided.
	granted int64
	// untried is by how much the actor has grown beyond what [Writer.tryRoom] last allowed it.
	untried int64
	// refused is that of the last successor which went beyond it. Only Upload uses it.
	refused allowance
}

// Upload stores cut, with all that the store lacks of the cuts before, as the successor of the last committed generation.
// It spares the cut the spool. After an error nothing has changed, and the next cut must include this one's changes,
// and after a [*LostError] also the pages that it names. [heads.ErrFenced] means that the actor has another owner.
func (w *Writer) Upload(ctx context.Context, cut Cut) (*Upload, error) {
	w.mu.Lock()
	from := w.tip
	cut.Sequence = w.sequenceLocked(cut.Sequence)
	w.mu.Unlock()
	return w.upload(ctx, from, cut, taking{fresh: true, hasty: true})
}

// A Taking says how the newest provisional cut is stored.
type Taking struct {
	// Name, Beside, Fed and MakeRoom are as in a [Cut].
	MakeRoom *MakeRoom
	Name     string
	Beside   func(ctx context.Context, key string, pack []byte)
	Fed      bool
	// Hasty says that somebody waits for it.
	Hasty bool
}

// TakeSpooled returns a function that is [Writer.Upload] for what is now the newest provisional cut.
// That function must be called, and may run beside Spool. Precondition: this writer has spooled the cut, and [Writer.Backlog] still has it.
func (w *Writer) TakeSpooled(how Taking) func(context.Context) (*Upload, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	from := w.tip
	w.taken = from
	return func(ctx context.Context) (*Upload, error) {
		defer func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.taken = nil
		}()
		cut := from.cut
		cut.Name, cut.Beside, cut.Fed, cut.MakeRoom = how.Name, how.Beside, how.Fed, how.MakeRoom
		for name := range from.index {
			if !format.IsPatches(name) {
				cut.Changes = append(cut.Changes, page.Change{Space: name})
			}
		}
		return w.upload(ctx, from, cut, taking{hasty: how.Hasty})
	}
}

// A taking is fresh if its cut's changes are in no pack yet, and hasty if it should spend bytes to save time.
type taking struct{ fresh, hasty bool }

// upload makes a generation of cut, which is the provisional cut from or a fresh one after that. From may be nil.
func (w *Writer) upload(ctx context.Context, from *tip, cut Cut, how taking) (*Upload, error) {
	if err := w.rejoin(ctx); err != nil {
		return nil, err
	}
	if cut.MakeRoom != nil && w.cramped.Swap(false) {
		if u, err := w.repeat(ctx, *cut.MakeRoom); u != nil || err != nil {
			return u, err
		}
	}
	w.mu.Lock()
	base, number, lost := w.base, w.head.NextGeneration(), w.lost
	cut.Defer = cut.Defer && !w.troubled && w.carries()
	w.mu.Unlock()
	g, earlier := base, uint64(0)
	if from != nil {
		g, earlier = from.baseline, from.changed
	}
	emptied := g.beyond(base)
	if len(lost) > 0 {
		rest, err := g.without(lost, cut.Changes)
		if err != nil {
			return nil, fmt.Errorf("upload generation %d: %w", number, err)
		}
		if g = rest; from == nil {
			base = rest
		}
	}
	var moved relocation
	u, err := w.store(ctx, base, number, g.since(base, emptied, cut), func(p *packer) (d *draft, err error) {
		change, dead := format.Index{}, 0
		if how.fresh {
			if change, err = w.addChanges(p, g.index, cut, nil); err != nil {
				return nil, err
			}
		}
		d = g.draft(change)
		d.takeUp(w.readyCompaction())
		if how.hasty {
			dead = w.deadPercent(p)
		}
		if len(lost) == 0 {
			if err = w.storeDense(p, d, emptied, cut.Fed); err != nil {
				return nil, err
			}
		}
		moved, err = d.empty(p, emptied, dead)
		return d, err
	})
	w.cramped.Store(errors.Is(err, blob.ErrFull))
	if err != nil {
		return nil, err
	}
	if u.churn += earlier; !how.fresh {
		u.spooled, u.moved = from, moved
	}
	return u, nil
}

// carries reports whether the store takes a small pack in the call that commits it.
func (w *Writer) carries() bool { return w.repo.store.Group(format.HeadPrefix+w.id) != blob.NoGroup }

// sequenceLocked returns that of the next cut.
func (w *Writer) sequenceLocked(least uint64) uint64 {
	w.sequence = max(w.sequence+1, least)
	return w.sequence
}

// store uploads the successor of base, whose pages fill packs. The changes of cut only say how much room that may take.
func (w *Writer) store(ctx context.Context, base *baseline, number uint64, cut Cut, fill func(*packer) (*draft, error)) (u *Upload, _ error) {
	allowed, err := w.allowance(ctx, base, cut)
	if err != nil {
		return nil, err
	}
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	p, err := w.withPacker(ctx, true, func(p *packer) error {
		p.beside, p.allowed, p.overrun = cut.Beside, &allowed, func() { refuse(ErrMargin) }
		d, err := fill(p)
		if err != nil {
			return err
		}
		if u, err = w.addRecords(p, d, number, cut); err == nil {
			err = allowed.admit(u)
		}
		if err == nil && cut.Defer {
			u.deferred.PackKey, u.deferred.Pack = p.takeOnly(blob.MaxCarried)
		}
		return err
	})
	if err == nil {
		if err = w.tryRoom(ctx, base, u); err != nil {
			w.abandon(p)
			if errors.Is(err, ErrMargin) {
				base.refused = allowed
			}
		}
	}
	if errors.Is(err, ErrMargin) {
		if allowed.most < math.MaxInt64 { // Otherwise it had the room, until others took that.
			base.refused = allowed
		}
		w.refused.Store(true)
	}
	if err != nil {
		return nil, fmt.Errorf("upload generation %d: %w", number, w.noteDamage(err))
	}
	return u, nil
}

// withPacker returns once all that fill has added to a packer is durable. After an error no upload is under way.
func (w *Writer) withPacker(ctx context.Context, forCut bool, fill func(*packer) error) (*packer, error) {
	first := forCut // The packs of a large cut spread over the store.
	p, err := runPacker(ctx, w.repo, w.codec(), func() string {
		defer func() { first = false }()
		return w.newKey(forCut, first)
	}, fill)
	if err != nil {
		w.abandon(p)
	}
	if errors.Is(err, blob.ErrNotOwner) {
		err = fmt.Errorf("%w: %w", heads.ErrFenced, err)
	}
	return p, err
}

// runPacker returns once repo has all that fill has added to a new packer, or has failed and is given no more.
func runPacker(ctx context.Context, repo *Repo, codec format.Codec, newKey func() string, fill func(*packer) error) (*packer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := newPacker(ctx, repo, codec, newKey)
	err := fill(p)
	if err != nil {
		err = firstCause(p.ctx, err)
		cancel()
	}
	return p, cmp.Or(err, p.finish())
}

// firstCause prefers the failure that ended ctx to the errors that followed from it.
func firstCause(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// addChanges packs the pages of a cut, and returns the layer that takes old to it.
// Of its pages that have not changed, it packs those that old has in the emptied packs.
func (w *Writer) addChanges(p *packer, old format.Index, cut Cut, emptied map[string]bool) (format.Index, error) {
	w.prints = printsFor(w.prints, cut)
	var work errgroup.Group
	work.SetLimit(parallelFrames)
	for _, c := range cut.Changes {
		in := input{name: c.Space, data: c.Data, bases: old[c.Space], patches: old[format.PatchPrefix+c.Space], prints: w.prints[c.Space], emptied: emptied}
		p.addPages(&work, in, c.Written)
		if c.Written.Len() > uint64(p.ownPack()) && work.Wait() == nil {
			p.flushOver(p.ownPack())
		}
	}
	if err := work.Wait(); err != nil || p.ctx.Err() != nil {
		return nil, firstCause(p.ctx, err)
	}
	gone := discards(old, cut.Changes)
	for name, s := range w.prints {
		s.trim(gone[name])
	}
	return withLoans(old, gone.Under(p.takeIndex(), false), cut.Changes), nil
}

// addRecords makes a generation of a draft, whose pages p has.
func (w *Writer) addRecords(p *packer, d *draft, number uint64, cut Cut) (_ *Upload, err error) {
	p.allowed = nil // Records are not held against an actor.
	base, next, c := d.from, d.stacked(), d.compaction

	// A worker may have yet to hear what its base's stamp shows, and the layers that it keeps need that stamp.
	v := max(w.repo.cluster.Load(), version.Version(base.manifest.Version))
	m := format.Manifest{Version: version.Manifest.Stamp(v), Generation: number, CutAt: cut.At, Needs: cut.Needs, Footprint: cut.Footprint, Packs: map[string]format.PackInfo{}}
	for i := range next.layers {
		l := &next.layers[i]
		if l.Ref == (format.Ref{}) {
			if l.Ref, err = p.addRecord(l.Index.Columns()); err != nil {
				return nil, err
			}
		}
		m.Layers = append(m.Layers, l.Ref)
	}
	if next.state, err = p.addState(&m, cut.State, d.state); err != nil {
		return nil, err
	}
	for key := range next.live() {
		m.Packs[key] = base.manifest.Packs[key]
		if c != nil && c.sizes[key] > 0 {
			m.Packs[key] = format.PackInfo{Size: c.sizes[key], Generation: number}
		}
	}
	for key, size := range p.sizes {
		m.Packs[key] = format.PackInfo{Size: size, Generation: number}
	}
	next.manifest = m
	ref, err := p.addManifest(m)
	largest := base.largest
	if largest == 0 { // It is the generation that the writer began with.
		largest = format.WeightOf(base.index).Stored
	}
	next.largest = max(next.weight.Stored, largest)
	p.stats.GrownBytes = min(uint64(next.largest-largest), p.stats.StoredBytes)
	cut.Changes, cut.Beside = nil, nil
	return &Upload{Stats: p.stats, Generation: number, cut: cut, epoch: w.epoch, churn: p.stats.ChangedBytes, next: next, ref: ref, compaction: c}, err
}

// discards returns a layer that marks absent what changes take out of old.
func discards(old format.Index, changes []page.Change) format.Index {
	gone := make(map[string]page.Ranges, len(old))
	for name := range old {
		gone[name] = page.All()
	}
	for _, c := range changes {
		if c.Reset {
			c.Discarded = page.All()
		}
		gone[c.Space] = c.Discarded.Subtract(c.Written)
		gone[format.PatchPrefix+c.Space] = gone[c.Space]
	}
	x := format.Index{}
	for name, ranges := range gone {
		for _, r := range old[name].Within(ranges).Ranges() {
			x[name] = append(x[name], format.Extent{Range: r, Frame: format.Absent})
		}
	}
	return x
}

func (w *Writer) codec() format.Codec {
	if w.image {
		return format.Zstd
	}
	return format.MinLZ
}

// weightUnder returns the weight of g's index with change laid over it, in time that follows the change.
func (g *baseline) weightUnder(change format.Index) format.Weight {
	w := g.weight
	if w.Packs = maps.Clone(w.Packs); w.Packs == nil {
		w = format.WeightOf(g.index)
	}
	for name, s := range change {
		w.Add(g.index[name].Within(s.Ranges()), -1)
		w.Add(s, 1)
	}
	return w
}

// Kept returns the generation that u becomes if it is committed. Another node can open it before that.
func (u *Upload) Kept() heads.Kept {
	if u.Repeats() {
		return *u.repeated
	}
	at := u.next.manifest.CutAt
	return heads.Kept{Generation: u.Generation, CutAt: at, Lag: wallclock.Lag(at), Manifest: u.ref, Cut: heads.CutID{Epoch: u.epoch, Sequence: u.cut.Sequence}}
}
