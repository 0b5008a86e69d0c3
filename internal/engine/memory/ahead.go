package memory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/stage"
)

const (
	// Protecting in slices, each just before it is copied, wastes fewer faults and copies.
	sliceSize = 64 << 20
	// The stage keeps up to a thirty-second of the actor's size in memory, and more near the pause.
	stageShare = 32
	// A second Ahead for the same cut need not read smaps again.
	listingLife = 2 * time.Second
)

// Ahead stages the pages that the running actor has written, round after round
// until few are left or their number stops falling. If it is the last before a pause,
// which should then follow at once, it slows an actor for which that would be long.
func (t *Tracker) Ahead(ctx context.Context, brake Brake, last bool) error {
	_, _ = hostInspector() // the first call is too slow for a pause
	t.dropExited()
	spaces := slices.DeleteFunc(slices.Collect(maps.Values(t.spaces)), func(s *space) bool { return s.uffd < 0 })
	var size atomic.Uint64
	_ = each(len(spaces), func(i int) error {
		s := spaces[i]
		if len(s.listing) == 0 || time.Since(s.listed) > listingLife {
			s.listing, _ = readMaps(s.dir + "/smaps") // a process may end at any time
			s.listed = time.Now()
		}
		size.Add(resident(s.listing))
		return nil
	})
	share := max(stage.DefaultLimit, int64(size.Load()/stageShare))
	t.stage.SetLimit(share)

	var pace pacer
	if last && t.Method == Auto {
		if t.latest.callsForTwin() && t.givenUp == 0 {
			return nil
		}
		pace = pacer{level: t.Level(), highest: Crawling}
	}
	for again := true; again; {
		if brake.Set(pace.level); pace.level >= Roomy {
			held, _ := t.stage.Usage()
			room, _ := t.stage.Room()
			t.stage.SetLimit(held + room/2)
		}
		done, err := t.roundOfAll(ctx, spaces, brake)
		if err != nil {
			return fmt.Errorf("copy memory ahead: %w", err)
		}
		if pace.rounds == 0 {
			t.stage.Reserve(min(int64(done.staged)/4+settled, share/4))
		}
		if done.left >= settled && done.left < uint64(share) {
			t.stage.Reserve(int64(done.left)) // in case the next round gains nothing
			t.stage.SetLimit(2 * share)       // the last rounds are quicker without the disk
		}
		again, t.latest = t.Method != Twin && pace.next(done), done
	}
	return nil
}

// roundOfAll runs one round in each of the spaces, and looks at what they have written meanwhile.
func (t *Tracker) roundOfAll(ctx context.Context, spaces []*space, brake Brake) (tally, error) {
	began := time.Now()
	var staged, left, unforkable atomic.Uint64
	areas := make([][]area, len(spaces))
	err := each(len(spaces), func(i int) error {
		areas[i] = spaces[i].registerNew()
		n, err := t.round(ctx, spaces[i], areas[i], brake)
		staged.Add(n)
		return err
	})
	if err != nil {
		return tally{}, err
	}
	_ = each(len(spaces), func(i int) error {
		pages := spaces[i].unprotected(areas[i])
		left.Add(pages.Len())
		unforkable.Add(spaces[i].beyondTwin(pages).Len())
		return nil
	})
	return tally{staged.Load(), left.Load(), time.Since(began), t.copyTime(unforkable.Load()) > shortCopy}, nil
}

// An area is a run of tracked mappings, either all anonymous or all of files.
type area struct {
	page.Range
	files bool
}

// round protects and stages the written pages of one space, and returns how many bytes it staged.
func (t *Tracker) round(ctx context.Context, s *space, areas []area, brake Brake) (staged uint64, err error) {
	if t.Method != Twin {
		s.unprotectOwed()
		defer s.unprotectOwed() // so that they count as left
	}
	for len(areas) > 0 && err == nil {
		var pages page.Ranges
		if pages, areas = s.protectSlice(areas); len(pages) == 0 {
			break
		}
		unread := pages
		if t.Method != Twin && (!usesDirectIO(s.dir) || pages.Len() >= settled && brake.Settle() == nil) {
			s.saved = s.saved.Union(pages)
			if unread, err = copyPages(ctx, t.stage, s.name, s.mem, pages, brake.AwaitTurn); err != nil {
				unread = pages
			}
			staged += pages.Len()
		}
		if len(unread) > 0 {
			s.owed = s.owed.Union(unread)
		}
	}
	if errors.Is(err, errGone) {
		err = nil
	}
	return staged, err
}

// unprotectOwed has the data in owed ranges, which may be whole reservations, count as written.
func (s *space) unprotectOwed() {
	s.owed = slices.DeleteFunc(s.owed, func(r page.Range) bool { return s.uffd.unprotect(r) == nil })
}

// protectSlice protects the next written pages, and returns them and the areas that remain.
func (s *space) protectSlice(areas []area) (page.Ranges, []area) {
	var pages []page.Range
	for room := uint64(sliceSize); len(areas) > 0; areas = areas[1:] {
		a := areas[0]
		found, err := matches(s.pagemap, a.Range, protectWritten(a.files, room))
		if err != nil {
			s.owed = s.owed.Union(page.Ranges{a.Range}) // any of it may have been protected
		}
		pages = append(pages, found...)
		if found.Len() >= room {
			a.Start = found[len(found)-1].End
			return page.Normalize(pages), append([]area{a}, areas[1:]...)
		}
		room -= found.Len()
	}
	return page.Normalize(pages), nil
}

// unprotected returns most of the pages that a pause would have to copy now.
func (s *space) unprotected(areas []area) (pages page.Ranges) {
	q := query{inverted: isZero | isTracked, all: isPresent | isZero, any: isWritten | isTracked, report: isPresent}
	for _, a := range areas {
		if !a.files {
			_ = scan(s.pagemap, a.Range, q, func(r region) { pages = pages.Append(r.Range) })
		}
	}
	return pages
}

// registerNew starts tracking the private mappings that are not tracked. What it
// misses, because the actor is changing them, counts as written in the pause.
func (s *space) registerNew() (areas []area) {
	vmas, _ := readMaps(s.dir + "/maps")
	// Registering turns off the kernel's fault-around, so leave alone a file that is only read.
	holdsData := spansOf(s.listing, func(v *vma) bool { return v.anonymous > 0 })
	wanted := func(v *vma) bool {
		return v.Kind == Anonymous || v.Kind == PrivateFile && (v.Prot&unix.PROT_WRITE != 0 || holdsData.Contains(v.Start))
	}
	var untracked page.Ranges
	for _, r := range withGaps(vmas, wanted) {
		found, _ := matches(s.pagemap, r, query{inverted: isTracked, all: isTracked, report: isTracked})
		untracked = append(untracked, found...)
	}
	isNew := func(v *vma) bool { return wanted(v) && untracked.Contains(v.Start) }
	for _, r := range withGaps(vmas, isNew) {
		if s.register(r) == nil {
			continue
		}
		for _, v := range overlapping(vmas, r) {
			_ = s.register(v.span()) // one of them cannot be tracked, such as a droppable one
		}
	}
	for _, r := range withGaps(vmas, func(v *vma) bool { return v.Kind == Anonymous }) {
		areas = append(areas, area{Range: r})
	}
	for _, r := range spansOf(vmas, func(v *vma) bool { return v.Kind == PrivateFile && wanted(v) }) {
		areas = append(areas, area{r, true})
	}
	return areas
}

// withGaps returns each run of mappings that pass keep, with the gaps in and
// around it. Registering that much does not split a mapping that has just grown.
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

// usesDirectIO reports whether a process has a descriptor with O_DIRECT. A device
// may still be filling a page that was protected a moment ago, and its write
// leaves no trace. Such pages are copied only after a stop, which no read outlasts.
func usesDirectIO(dir string) bool {
	infos, err := os.Open(dir + "/fdinfo")
	if err != nil {
		return true
	}
	defer infos.Close()
	names, err := infos.Readdirnames(-1)
	if err != nil {
		return true
	}
	var buf [96]byte
	for _, name := range names {
		fd, err := unix.Openat(int(infos.Fd()), name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err == unix.ENOENT {
			continue
		} else if err != nil {
			return true
		}
		n, _ := unix.Read(fd, buf[:])
		unix.Close(fd)
		_, value, _ := bytes.Cut(buf[:max(n, 0)], []byte("flags:\t"))
		value, _, _ = bytes.Cut(value, []byte("\n"))
		if flags, _ := strconv.ParseUint(string(value), 8, 32); flags&unix.O_DIRECT != 0 {
			return true
		}
	}
	return false
}

// each calls f for 0 to n-1 in parallel, waits for all, and returns the first error.
func each(n int, f func(i int) error) error {
	if n == 1 {
		return f(0)
	}
	var g errgroup.Group
	g.SetLimit(2 * runtime.GOMAXPROCS(0))
	for i := range n {
		g.Go(func() error { return f(i) })
	}
	return g.Wait()
}
