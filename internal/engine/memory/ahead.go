package memory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/parallel"
)

// Protecting in slices, each just before it is copied, wastes fewer faults and copies. Each costs a stop.
const sliceSize = 128 << 20

// longestLook is when a look at running processes passes over the rest, which only costs time. Each waits
// for its process's lock, and in a fork bomb that is held for seconds.
const longestLook = 2 * time.Second

// Ahead follows a Ready that was false. It protects the pages that the running actor has written, and stages them round after
// round until few are left or their number stops falling. If it is the last before a pause,
// which should then follow at once, it slows an actor for which that would be long.
func (t *Tracker) Ahead(ctx context.Context, throttle Throttle, last bool) error {
	_, _ = hostInspector() // the first call is too slow for a pause
	t.dropExited()
	t.reclaim()
	pace := pacer{last: t.stalledAt}
	if last && t.Method == Auto {
		pace.level, pace.highest, pace.refuted = t.Level(), Crawling, t.givenUp > 0
	}
	for t.stalledAt = 0; ; {
		if now, err := t.cgroup.Resident(); err == nil {
			t.dropFreedAhead(now)
		}
		r, err := t.beginRound(throttle)
		if err != nil {
			return fmt.Errorf("track new mappings: %w", err)
		}
		if t.Method == Twin {
			r.protectRest()
			return nil
		}
		left := t.weigh(r.left(), r.unforkable())
		if !pace.next(left) {
			if left.slight {
				t.calm = time.Now()
			} else if !last {
				t.stalledAt = left.bytes
				return nil
			}
			// Filling fresh memory is too slow for a pause.
			expected := left.bytes + t.changedFileBytes
			t.stage.Reserve(min(int64(expected+expected/4), t.allowance/3))
			return nil
		}
		throttle.Set(pace.level)
		if err := r.run(ctx, throttle); err != nil {
			return fmt.Errorf("copy memory ahead: %w", err)
		}
	}
}

// A round goes once through the memory of every tracked space.
type round struct {
	*Tracker
	sweeps []sweep
}

// A sweep is one space's part of a round.
type sweep struct {
	*space
	vmas    []vma
	grown   bool        // It has data in mappings that are not registered.
	areas   page.Ranges // not yet protected
	pending page.Ranges // written when the round began
	shared  page.Ranges // taken out of those, because the pause is likely to borrow them
}

// beginRound protects the first slice of each space, and looks at the rest.
func (t *Tracker) beginRound(throttle Throttle) (*round, error) {
	r := &round{Tracker: t}
	for _, s := range t.spaces {
		if s.uffd >= 0 {
			r.sweeps = append(r.sweeps, sweep{space: s})
		}
	}
	began := time.Now()
	_ = parallel.All(len(r.sweeps), func(i int) error {
		w := &r.sweeps[i]
		if w.pending = w.owed; time.Since(began) > longestLook {
			return nil
		}
		w.doubted = slices.DeleteFunc(w.doubted, func(r page.Range) bool { return w.uffd.unprotect(r) == nil })
		w.vmas, _ = listMappings(w.tid, false) // A process may end at any time.
		w.grown = w.hasUntrackedData()
		return nil
	})
	looked := time.Since(began)
	afterListing()
	if err := r.registerNew(throttle); err != nil {
		return nil, err
	}
	began = time.Now().Add(-looked)
	_ = parallel.All(len(r.sweeps), func(i int) error {
		if w := &r.sweeps[i]; time.Since(began) < longestLook {
			w.areas = anonymousAreas(w.vmas)
			w.protectSlice()
			w.pending = w.owed.Union(w.unprotected(w.areas))
		}
		return nil
	})
	if time.Since(began) < longestLook {
		r.leaveShared()
	}
	return r, nil
}

// afterListing is where a test has the actor change its mappings.
var afterListing = func() {}

// untracked reports whether a mapping is one to register.
func (v *vma) untracked() bool { return v.Kind == Anonymous && !v.tracked && v.Flags&Droppable == 0 }

func (w *sweep) hasUntrackedData() bool {
	return slices.ContainsFunc(w.vmas, func(v vma) bool { return v.untracked() && v.hasPrivate })
}

// registerNew starts tracking the new anonymous mappings. It lists them again in a stop, since registering
// a range that is out of date would split a newer mapping, which mremap then refuses.
func (r *round) registerNew(throttle Throttle) error {
	const spacesInStop = 64
	var grown []*sweep
	for i := range r.sweeps {
		if r.sweeps[i].grown {
			grown = append(grown, &r.sweeps[i])
		}
	}
	for batch := range slices.Chunk(grown, spacesInStop) {
		if err := throttle.Still(func() error { return parallel.Each(batch, 1, (*sweep).registerNew) }); err != nil {
			return err
		}
	}
	return nil
}

// registerNew never fails: what it misses counts as written in the pause.
func (w *sweep) registerNew() error {
	if w.id != 0 && spaceID(w.tid) != w.id { // The thread has ended, or has another program's mappings.
		return nil
	}
	w.vmas, _ = listMappings(w.tid, false)
	for _, run := range withGaps(w.vmas, (*vma).untracked) {
		if w.register(run) != nil {
			for _, v := range overlapping(w.vmas, run) {
				_ = w.register(v.span())
			}
		}
	}
	return nil
}

// leaveShared protects the pages that relatives could borrow, and leaves them owed.
func (r *round) leaveShared() {
	slices.SortFunc(r.sweeps, func(v, w sweep) int { return cmp.Or(cmp.Compare(v.id, w.id), cmp.Compare(v.pid, w.pid)) }) // The oldest is likeliest to last.
	claims := make([]claim, len(r.sweeps))
	for i, w := range r.sweeps {
		claims[i] = claim{w.pagemap, w.saved.Union(w.pending), w.pending}
	}
	found := findLoans(claims)
	_ = parallel.All(len(found), func(i int) error {
		w := &r.sweeps[i]
		if w.shared = found[i].pages(); len(w.shared) == 0 {
			return nil
		}
		for len(w.areas) > 0 && w.areas[0].Start < w.shared[len(w.shared)-1].End {
			w.protectSlice()
		}
		w.pending = w.pending.Subtract(w.shared)
		return nil
	})
}

func (r *round) left() (n uint64) {
	for i := range r.sweeps {
		n += r.sweeps[i].pending.Len()
	}
	return n
}

// unforkable returns how much of what is left no twin would hold. A fork would protect all open pages again.
func (r *round) unforkable() (n uint64) {
	for i := range r.sweeps {
		if w := &r.sweeps[i]; w.twinless || w.heat.open.Len() >= busySpace && !r.Leaving || forkTime(w.saved.Len()) > longPause {
			n += w.pending.Len()
		} else {
			n += w.pending.Intersect(beyondTwins(w.vmas)).Len()
		}
	}
	return n
}

func (r *round) protectRest() {
	for i := range r.sweeps {
		for w := &r.sweeps[i]; len(w.areas) > 0; {
			w.protectSlice()
		}
	}
}

// run stages what is protected, and then protects and stages the other slices.
func (r *round) run(ctx context.Context, throttle Throttle) error {
	for {
		if err := r.stageFilePages(ctx, throttle); err != nil {
			return err
		}
		if err := throttle.Settle(); err != nil {
			return err
		}
		var more atomic.Bool
		err := parallel.All(len(r.sweeps), func(i int) error {
			w := &r.sweeps[i]
			due := less(w.owed, w.shared)
			w.saved, w.heat.copied = w.saved.Union(due), w.heat.copied.Union(due)
			unread, err := r.copyPages(ctx, w.space, source{mem: w.mem, live: w.space}, due, throttle.AwaitTurn)
			if errors.Is(err, errGone) {
				w.doubted, w.owed, w.areas = w.doubted.Union(w.owed), nil, nil
				return nil
			} else if err != nil {
				return err
			}
			if w.doubted, w.owed = w.doubted.Union(unread), w.owed.Intersect(w.shared); w.protectSlice() {
				more.Store(true)
			}
			return nil
		})
		if err != nil || !more.Load() {
			return err
		}
	}
}

// protectSlice protects the next written pages, which are then owed, and reports whether there were any.
func (w *sweep) protectSlice() bool {
	var pages []page.Range
	for room := uint64(sliceSize); len(w.areas) > 0; w.areas = w.areas[1:] {
		a := &w.areas[0]
		found, err := matches(w.pagemap, *a, protectWritten(room))
		if err != nil {
			w.doubted = w.doubted.Union(page.Ranges{*a}) // any of it may have been protected
		}
		pages = append(pages, found...)
		if found.Len() >= room {
			a.Start = found[len(found)-1].End
			break
		}
		room -= found.Len()
	}
	w.owed = page.Normalize(append(pages, w.owed...))
	return len(pages) > 0
}

// unprotected returns most of the pages that a pause would have to copy now.
func (s *space) unprotected(areas page.Ranges) (pages page.Ranges) {
	q := query{inverted: isZero | isTracked, all: isPresent | isZero, any: isWritten | isTracked, report: isPresent}
	for _, a := range areas {
		_ = scan(s.pagemap, a, q, func(r region) { pages = pages.Append(r.Range) })
	}
	return pages
}

func anonymousAreas(vmas []vma) page.Ranges {
	return withGaps(vmas, func(v *vma) bool { return v.Kind == Anonymous })
}

// withGaps returns each run of mappings that pass keep, with the gaps in and around it, so that one call covers it.
func withGaps(vmas []vma, keep func(*vma) bool) page.Ranges {
	const lowest = 64 << 10 // the usual vm.mmap_min_addr
	var out page.Ranges
	for i := range vmas {
		if !keep(&vmas[i]) {
			continue
		}
		r := page.Range{Start: min(lowest, vmas[i].Start), End: top}
		if i > 0 {
			r.Start = vmas[i-1].End
		}
		if i+1 < len(vmas) {
			r.End = min(top, vmas[i+1].Start)
		}
		out = out.Append(r)
	}
	return out
}
