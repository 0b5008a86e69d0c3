package snapshot

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/gc"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

const (
	// Garbage is looked for after so long, or after so many commits.
	collectEvery, collectCommits = 2 * time.Second, 16
	// A sweep comes this long after the last if there is cause for one, or sooner if the store is short of room.
	sweepAfter, sweepSoon = time.Minute, 2 * collectEvery
	// sweepAnyway catches what leaves no trace, such as an upload that landed long after its timeout.
	sweepAnyway = 6 * time.Hour
)

// A packLedger follows each pack that a writer has named or read, so that it is collected without a listing.
// A pack passes from issued to the writer's base, from there to superseded, and on to garbage.
type packLedger struct {
	// issued are the keys that no commit has taken yet: true for those of a cut, and false for those of a compaction.
	issued map[string]bool
	// whole has the packs in the spool that have been issued, whatever has become of them.
	whole      map[string]bool
	superseded []lifetime
	// garbage is what no head reaches, and so none ever will.
	garbage []string
	// untidy says that the store may hold garbage which only a listing would show.
	untidy bool
}

// A lifetime is the generations outside which none reads a pack.
type lifetime struct {
	key         string
	first, last uint64
}

// lifetimesLocked yields the packs that the writer's base reads.
func (w *Writer) lifetimesLocked(yield func(lifetime) bool) {
	m, last := w.base.manifest, w.head.Generation
	for key, info := range m.Packs {
		if !yield(lifetime{key, info.Generation, last}) {
			return
		}
	}
	// A manifest that begins a pack does not list it.
	if key := w.head.Latest().Manifest.Key; key != "" && m.Packs[key] == (format.PackInfo{}) {
		yield(lifetime{key, m.Generation, last})
	}
}

// supersedeLocked books the commit of u, before that becomes the writer's base.
func (w *Writer) supersedeLocked(u *Upload) {
	reads := func(key string) bool {
		_, listed := u.next.manifest.Packs[key]
		return listed || key == u.ref.Key
	}
	for l := range w.lifetimesLocked {
		if !reads(l.key) {
			w.ledger.superseded = append(w.ledger.superseded, l)
		}
	}
	if u.Generation%collectCommits == 0 {
		select {
		case w.collectNow <- struct{}{}:
		default:
		}
	}
	if w.compaction == u.compaction {
		w.compaction = nil
	}
	for key, forCut := range w.ledger.issued {
		if reads(key) {
			delete(w.ledger.issued, key)
		} else if forCut || w.compaction == nil {
			w.ledger.abandon(key)
		}
	}
}

// abandon gives up the packs of an upload that will never be committed.
func (w *Writer) abandon(p *packer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for key := range p.sizes {
		w.ledger.abandon(key)
	}
}

func (l *packLedger) abandon(key string) {
	delete(l.issued, key)
	l.garbage, l.untidy = append(l.garbage, key), true // Its upload may land after its deletion.
}

// followed returns the packs that the writer may still commit, and all that its own generations read.
func (w *Writer) followed() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	keys := slices.Collect(maps.Keys(w.ledger.issued))
	if w.tip != nil {
		keys = slices.AppendSeq(keys, maps.Keys(w.tip.manifest.Packs))
	}
	for _, l := range slices.AppendSeq(slices.Clone(w.ledger.superseded), w.lifetimesLocked) {
		keys = append(keys, l.key)
	}
	return keys
}

func (w *Writer) wrote(key string) bool { return strings.HasPrefix(key, w.prefix) }

// findGarbage moves to the garbage the superseded packs that the writer's head does not reach.
func (w *Writer) findGarbage(ctx context.Context) (err error) {
	w.sweeping.Lock()
	defer w.sweeping.Unlock()
	h := w.Head()
	pinned, err := w.repo.GC.ReachedFrom(ctx, h, heads.Head{Pins: h.Pins}.Manifests(), w.pinned)
	if err != nil {
		return err
	}
	w.pinned = pinned
	needed := heads.Head{Pins: h.Pins}.NeededKeys(pinned)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.forked = needed
	if !w.owns(h) || h.Recovery != w.head.Recovery { // Another epoch may keep an old manifest under a new number.
		return nil
	}
	w.ledger.superseded = slices.DeleteFunc(w.ledger.superseded, func(l lifetime) bool {
		switch {
		case l.last >= h.Generation || needed[l.key] || h.KeepsAny(l.first, l.last):
			return false
		case strings.HasPrefix(l.key, format.DataPrefix(w.id)):
			w.ledger.garbage = append(w.ledger.garbage, l.key)
		default: // It is an ancestor's, which a sweep may now find that this fork can leave.
			w.ledger.untidy = true
		}
		return true
	})
	return nil
}

// deleteGarbage deletes what findGarbage has found.
func (w *Writer) deleteGarbage(ctx context.Context) error {
	w.mu.Lock()
	keys, warrant := w.ledger.garbage, w.warrantLocked()
	w.ledger.garbage = nil
	w.mu.Unlock()
	err := w.repo.GC.Delete(ctx, warrant, keys)
	if err != nil {
		w.markUntidy()
	}
	if errors.Is(err, blob.ErrNotOwner) { // The actor has left since the warrant was read.
		return nil
	}
	return gc.UnlessUnwarranted(err)
}

// takeGarbageBesideLocked returns the garbage that a commit can delete in the call that it makes anyway. Its swap is the warrant.
func (w *Writer) takeGarbageBesideLocked() (keys []string) {
	group := w.repo.store.Group(format.HeadPrefix + w.id)
	w.ledger.garbage = slices.DeleteFunc(w.ledger.garbage, func(key string) bool {
		beside := group != blob.NoGroup && len(keys) < blob.MaxDrop && w.repo.store.Group(key) == group
		if beside {
			keys = append(keys, key)
		}
		return beside
	})
	return keys
}

// Tidy reports whether the writer has swept since there was last cause to. One that is short-lived never has.
func (w *Writer) Tidy() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.ledger.untidy
}

func (w *Writer) markUntidy() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ledger.untidy = true
}

// Collect deletes what the actor no longer needs, until ctx ends. While the store is short of room,
// it also retires the unnamed generations, other than the newest and those that hold returns.
func (w *Writer) Collect(ctx context.Context, hold func() []uint64) {
	c := collector{Writer: w, hold: hold, swept: time.Now().Add(-rand.N(sweepSoon))}
	for wait := rand.N(collectEvery); ; wait = collectEvery {
		select {
		case <-time.After(wait):
		case <-w.collectNow:
		case <-ctx.Done():
			return
		}
		if w.repo.GC.Held(ctx) {
			continue
		}
		w.AwaitBatch(ctx, Stats{}, nil)
		err := c.collect(ctx)
		if err != nil && !c.failing && ctx.Err() == nil {
			slog.Warn("collection put off", "actor", w.Head().Spec.Name, "error", err)
		}
		c.failing = err != nil
	}
}

// A collector is what [Writer.Collect] remembers from one round to the next.
type collector struct {
	*Writer
	hold func() []uint64
	// due is since when it has waited for its turn to sweep, or zero.
	swept, due time.Time
	failing    bool
	// generation was the head's newest, and inherited counts its manifests from before this writer.
	generation uint64
	inherited  int
}

func (c *collector) collect(ctx context.Context) (err error) {
	c.repo.learnMargins(ctx)
	short, h := c.repo.store.Room(ctx) >= blob.Short, c.Head()
	c.short.Store(short)
	cramped := short && h.Generation == c.generation // A commit sheds by itself, and shows which forks have gone.
	if (c.refused.Swap(false) || cramped) && len(h.Pins) > 0 {
		err = c.renewHead(func(heads.Tagged) (heads.Tagged, error) { return c.repo.Heads.Read(ctx, c.id) })
	}
	if cramped {
		err = errors.Join(err, c.shed(ctx, c.hold()))
	}
	inherited := len(slices.DeleteFunc(c.Head().Manifests(), func(ref format.Ref) bool { return c.wrote(ref.Key) }))
	if inherited < c.inherited {
		c.markUntidy()
	}
	c.generation, c.inherited = h.Generation, inherited

	c.mu.Lock()
	untidy := c.ledger.untidy
	c.mu.Unlock()
	since := time.Since(c.swept)
	if wanted := since > sweepAnyway || untidy && (since > sweepAfter || short && since > sweepSoon); !wanted {
		c.due = time.Time{}
	} else if c.due = cmp.Or(c.due, time.Now()); c.repo.GC.MaySweep(ctx, c.due) {
		c.swept, c.due = time.Now(), time.Time{}
		return errors.Join(err, c.Sweep(ctx))
	}
	if !short && c.carries() { // What is found now has until the next round to go with a commit.
		return errors.Join(c.deleteGarbage(ctx), c.findGarbage(ctx))
	}
	return errors.Join(err, c.findGarbage(ctx), c.deleteGarbage(ctx))
}

func (w *Writer) warrantLocked() *gc.Warrant { return w.repo.GC.Warrant(w.head.Head, w.owns) }

// shed retires history by a swap that commits nothing.
func (w *Writer) shed(ctx context.Context, hold []uint64) error {
	return w.renewHead(func(before heads.Tagged) (heads.Tagged, error) {
		cur, err := w.tagged(ctx, before)
		if err != nil {
			return cur, err
		}
		return w.repo.Heads.Swap(ctx, cur, nil, func(h *heads.Head, _ bool) error {
			// After a commit, hold may be out of date.
			if !h.Owned() || h.Epoch != w.epoch || h.Generation != before.Generation || !h.Shed(wallclock.Now(), hold) {
				return heads.ErrDone
			}
			return nil
		})
	})
}

// renewHead adopts what renew returns for the writer's head, unless a commit or another owner has come between.
func (w *Writer) renewHead(renew func(before heads.Tagged) (heads.Tagged, error)) error {
	w.mu.Lock()
	before := w.head
	w.mu.Unlock()
	after, err := renew(before)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && w.head.ETag == before.ETag && w.head.Used == before.Used && after.Epoch == w.epoch && after.Generation == before.Generation {
		w.adoptLocked(after)
	}
	return err
}

// Sweep is [gc.Collector.Sweep], and also collects what this epoch has finished with.
// [Writer.Collect] calls it when there is cause. It does nothing once the writer is fenced.
func (w *Writer) Sweep(ctx context.Context) (err error) {
	w.mu.Lock()
	committed, warrant := w.wrote(w.head.Latest().Manifest.Key), w.warrantLocked()
	w.ledger.untidy = w.ledger.untidy && !committed
	w.mu.Unlock()
	defer func() {
		if err != nil {
			w.markUntidy()
		}
	}()
	if err := errors.Join(w.findGarbage(ctx), w.deleteGarbage(ctx)); err != nil {
		return err
	}
	keys, err := w.repo.GC.Keys(ctx, w.id)
	if err != nil {
		return err
	}
	followed := w.followed()
	h, err := w.repo.Heads.Get(ctx, w.id)
	if err != nil {
		return err
	}
	if !warrant.Holds(h) {
		w.markUntidy()
		return nil
	}
	// After a recovery the head may keep generations that the ledger has finished with.
	unknown := slices.DeleteFunc(h.Manifests(), func(ref format.Ref) bool { return h.Recovery == "" && w.wrote(ref.Key) })
	err = gc.UnlessUnwarranted(w.repo.GC.SweepKeys(ctx, warrant, keys, h, unknown, followed, func(key string) bool {
		// A commit of this writer has fenced any other writer of its epoch.
		return h.InFlight(key) && !committed && !w.wrote(key)
	}))
	return w.repo.GC.OrSweeper(ctx, w.id, err)
}
