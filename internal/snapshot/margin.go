package snapshot

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file keeps the store's last room for those who hold least. An actor grows only as far as leaves
// free a part of its charge, which is its own size or what the leader says. One that does not grow is never refused here.
// To replace pages that stay stored, for a label, a fork or an ancestor, is to grow.

const (
	// marginParts is by what a charge is divided. No margin is reached until the store is 85% full.
	marginParts = 6
	// grace is by how much an actor may still grow once it has reached its margin.
	grace = 4 << 20
	// The store's word on its free room is renewed after freeFresh, and for an upload of more than the grace.
	freeFresh    = 3 * time.Second
	chargesFresh = 5 * time.Second
	// refusalStands is for how long an upload that was refused is not tried again with no better chance.
	refusalStands = 30 * time.Second
)

// ChargesKey holds what [Repo.SetCharges] was last given.
const ChargesKey = "charges"

// ErrMargin refuses an upload that would take room which is kept for those who hold less. It is a [blob.ErrFull].
var ErrMargin = fmt.Errorf("the last room is kept for those who hold less, as %w", blob.ErrFull)

// SetCharges tells writers how many stored bytes each holder answers for.
func (r *Repo) SetCharges(ctx context.Context, charges map[string]int64) error {
	stored, err := format.EncodeRecord(charges)
	if err != nil {
		return err
	}
	return r.Packs.Overwrite(ctx, ChargesKey, stored)
}

// knownCharges is what a repo has last read of them.
type knownCharges struct {
	byHolder atomic.Pointer[map[string]int64]
	read     atomic.Pointer[time.Time]
}

func (c *knownCharges) of(holder string) int64 {
	if all := c.byHolder.Load(); all != nil {
		return (*all)[holder]
	}
	return 0
}

// learnMargins brings up to date what uploads know of the room and the charges. Its callers share the work, and no upload waits for it.
func (r *Repo) learnMargins(ctx context.Context) {
	r.store.Free(ctx, freeFresh)
	c := r.charges
	if r.store.Room(ctx) < blob.Scarce {
		c.byHolder.Store(nil)
		return
	}
	if last := c.read.Load(); last != nil && time.Since(*last) < chargesFresh || !c.read.CompareAndSwap(last, new(time.Now())) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, chargesFresh)
	defer cancel()
	var all map[string]int64
	if stored, _, err := r.store.Get(ctx, ChargesKey); errors.Is(err, blob.ErrNotFound) || err == nil && format.DecodeRecord(stored, &all) == nil {
		c.byHolder.Store(&all)
	}
}

// sizes has the stored bytes that some pages take of each pack.
type sizes map[string]int64

func (s sizes) total() (bytes int64) {
	for _, n := range s {
		bytes += n
	}
	return bytes
}

// leftBy returns how much of s a later generation no longer reads, outside the packs in except.
func (s sizes) leftBy(later sizes, except map[string]bool) (left int64) {
	for key, bytes := range s {
		if !except[key] {
			left += max(0, bytes-later[key])
		}
	}
	return left
}

// sizes counts the pages that several spaces share once at most.
func (g *baseline) sizes() sizes {
	w := g.weight
	if w.Packs == nil {
		w = format.WeightOf(g.index)
	}
	s := make(sizes, len(w.Packs))
	for key, live := range w.Packs {
		s[key] = min(live, int64(g.manifest.Packs[key].Size))
	}
	return s
}

// lasting returns the part of base's sizes that would stay stored without it, and how much of that is an ancestor's.
// A label that is about to move keeps nothing.
func (w *Writer) lasting(base *baseline, all sizes, moving string) (lasting sizes, inherited int64) {
	w.mu.Lock()
	kept, forked := w.head.Kept, w.forked
	w.mu.Unlock()
	var labelled uint64
	for _, k := range kept {
		if k.Name != "" && k.Name != moving {
			labelled = k.Generation
		}
	}
	lasting = sizes{}
	for key, bytes := range all {
		own := strings.HasPrefix(key, format.DataPrefix(w.id))
		if !own {
			inherited += bytes
		}
		if !own || forked[key] || base.manifest.Packs[key].Generation <= labelled {
			lasting[key] = bytes
		}
	}
	return lasting, inherited
}

// An allowance says how large one upload may leave its actor.
type allowance struct {
	// size is the base's, fair as far as the margin allows, and limit that or what is left of the grace.
	size, fair, limit int64
	// lasting is the part of size that no upload frees.
	lasting sizes
	// written bounds the bytes that the upload's pages take. More than most show that it goes beyond the limit, so that it need not take the room first.
	written, most int64
	// replaced bounds those that take the place of others, and spared is by how much it may grow whatever the room.
	replaced, spared int64
	// margin is what the base must leave free.
	margin int64
	at     time.Time
}

func (w *Writer) allowance(ctx context.Context, base *baseline, cut Cut) (a allowance, _ error) {
	for _, c := range cut.Changes {
		a.written += int64(c.Written.Len())
	}
	within := time.Duration(math.MaxInt64)
	if a.written > grace {
		within = 0
	}
	all := base.sizes()
	lasting, inherited := w.lasting(base, all, cut.Name)
	a.size, a.limit, a.lasting = all.total(), base.granted, lasting
	if a.limit == 0 && !w.image {
		a.limit = a.size + grace
	}
	// What it adds is taken from the free room, and widens its margin too.
	a.margin, a.spared = max(a.size-inherited, w.repo.charges.of(w.id))/marginParts, max(0, a.limit-a.size)
	spare := w.repo.store.Free(ctx, within) - a.margin
	a.fair = a.size + spare/(marginParts+1)*marginParts
	a.limit = max(a.limit, a.fair)
	a.replaced, a.most, a.at = a.replacedBy(base.index, cut.Changes), math.MaxInt64, time.Now()
	if a.size+a.written > a.limit {
		a.most = max(0, a.limit-a.size) + a.replaced
	}
	// Each attempt leaves garbage for a while, which would take the room of the next.
	if last := base.refused; a.written >= last.written && a.most-grace/4 < last.most && a.at.Sub(last.at) < refusalStands {
		return a, ErrMargin
	}
	// A new label would keep the pages that later cuts replace.
	if spare < 0 && cut.Name != "" && !slices.ContainsFunc(w.Head().Kept, func(k heads.Kept) bool { return k.Name == cut.Name }) {
		return a, fmt.Errorf("a new label: %w", ErrMargin)
	}
	return a, nil
}

// mustLeave returns the room that the store must still have once the upload has added so many bytes. Others may have taken what it was told of.
// The pages that it replaces count as free.
func (a allowance) mustLeave(added int64) int64 {
	if grown := added - a.replaced; grown > a.spared {
		return max(0, a.margin+grown/marginParts-a.replaced)
	}
	return 0
}

func (a allowance) replacedBy(old format.Index, changes []page.Change) int64 {
	// The weights are rounded down, and a frame has a few bytes of its own.
	slack := a.written/page.Size + format.FrameBytes
	if a.written <= a.spared { // It fits even if it replaces nothing.
		return slack
	}
	replaced := format.Weight{Packs: map[string]int64{}}
	for name, gone := range discards(old, changes) {
		replaced.Add(old[name].Within(gone.Ranges()), 1)
	}
	for _, c := range changes {
		replaced.Add(old[c.Space].Within(c.Written), 1)
		replaced.Add(old[format.PatchPrefix+c.Space].Within(c.Written), 1)
	}
	for key := range a.lasting {
		replaced.Stored -= replaced.Packs[key]
	}
	return min(replaced.Stored, a.size) + slack
}

// admit refuses a generation that is beyond the limit, and otherwise grants it its grace.
func (a allowance) admit(u *Upload) error {
	all := u.next.sizes()
	var copied map[string]bool
	if u.compaction != nil { // Its copies are stored already.
		copied = u.compaction.victims
	}
	size, left := all.total(), a.lasting.leftBy(all, copied)
	if size+left > max(a.limit, a.size) {
		return ErrMargin
	}
	u.growth = size + left - a.size
	if u.next.granted = size + grace; u.next.granted+left > a.fair {
		u.next.granted = max(1, a.limit-left)
	}
	return nil
}

// RoomForBacklog returns the room that the store must keep if the newest provisional cut is to be committed, here or by a follower.
func (w *Writer) RoomForBacklog() int64 {
	backlog, ahead := w.Backlog()
	if !ahead {
		return 0
	}
	w.mu.Lock()
	size := w.newestLocked().weight.Stored
	w.mu.Unlock()
	return int64(backlog.StoredBytes) + max(size, w.repo.charges.of(w.id))/marginParts + grace
}

// HasRoomFor reports whether the store, when it last said, could take so many bytes besides that cut.
func (w *Writer) HasRoomFor(ctx context.Context, bytes int64) bool {
	return w.repo.store.Free(ctx, math.MaxInt64)-bytes >= w.RoomForBacklog()
}
