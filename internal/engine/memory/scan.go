package memory

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/parallel"
)

// A category is a set of the facts that PAGEMAP_SCAN knows about a page.
type category uint64

const (
	isTracked category = 1 << 0 // its mapping is registered with the userfaultfd
	isWritten category = 1 << 1 // it is not write-protected
	isFile    category = 1 << 2 // asking for this makes a scan ten times slower
	isPresent category = 1 << 3
	isSwapped category = 1 << 4 // or it is a marker that the kernel left in an empty entry
	isZero    category = 1 << 5
)

// The bits of an entry in the pagemap file.
const (
	entrySize      = 8
	entryFrame     = 1<<55 - 1
	entryExclusive = 1 << 56
	entryFile      = 1 << 61
	entryPresent   = 1 << 63
)

// isGuard is the category of guard pages, or none before Linux 6.15.
var isGuard = sync.OnceValue(func() category {
	const guard = 1 << 8
	fd, err := unix.Open("/proc/self/pagemap", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return guard
	}
	defer unix.Close(fd)
	if _, _, err := scanOnce(fd, page.Range{End: page.Size}, query{all: guard}, make([]region, 1)); errors.Is(err, unix.EINVAL) {
		return 0
	}
	return guard
})

// A query matches the pages that, after the inverted categories are flipped,
// have every category in all and at least one in any.
type query struct {
	inverted, all, any category
	report             category
	protect            bool   // write-protect the matches
	limit              uint64 // stop after so many bytes of matches, if not zero
}

var (
	everywhere = page.Range{End: top}
	regions    = sync.Pool{New: func() any { return new([2048]region) }}
)

// scan passes the regions of r that match q to visit, in order.
func scan(pagemap int, r page.Range, q query, visit func(region)) error {
	buf := regions.Get().(*[2048]region)
	defer regions.Put(buf)
	for r.Start < r.End {
		n, end, err := scanOnce(pagemap, r, q, buf[:])
		if errors.Is(err, unix.ESRCH) {
			return errGone
		} else if err != nil {
			return fmt.Errorf("scan pages: %w", err)
		}
		var found uint64
		for _, match := range buf[:n] {
			visit(match)
			found += match.Len()
			end = max(end, match.End)
		}
		if q.limit != 0 {
			if found >= q.limit {
				break
			}
			q.limit -= found
		}
		r.Start = end
	}
	return nil
}

// matches returns the pages of r that match q.
func matches(pagemap int, r page.Range, q query) (out page.Ranges, err error) {
	err = scan(pagemap, r, q, func(match region) { out = out.Append(match.Range) })
	return out, err
}

// protectWritten matches and protects the written pages that hold data.
// It leaves empty entries alone, so a large reservation gets no page tables.
func protectWritten(limit uint64) query {
	skip := isZero | isGuard()
	return query{inverted: skip, all: skip | isWritten, any: isPresent | isSwapped, report: isWritten, protect: true, limit: limit}
}

// A survey sorts the pages of a stopped address space. An anonymous page that is
// in none of its sets holds what it held when it was last protected.
type survey struct {
	written page.Ranges // hold private data that may be new
	empty   page.Ranges // hold no private data
	guards  page.Ranges
}

// take adds the pages of r to the survey. With fresh it trusts no protection.
func (s *survey) take(pagemap int, r page.Range, fresh bool) error {
	q := query{inverted: isPresent | isTracked, any: isWritten | isPresent | isTracked | isGuard()}
	q.report = q.any | isSwapped | isZero
	if fresh {
		q.any = 0
	}
	return scan(pagemap, r, q, func(match region) {
		switch is := match.is; {
		case is&isGuard() != 0:
			s.guards, s.empty = s.guards.Append(match.Range), s.empty.Append(match.Range)
		case is&isZero != 0 || is&(isPresent|isSwapped) == 0:
			s.empty = s.empty.Append(match.Range)
		case is&isWritten != 0 || is&isTracked == 0 || fresh:
			s.written = s.written.Append(match.Range)
		}
	})
}

// takeAll surveys consecutive pieces at once. It counts a file's pages as private.
func (s *survey) takeAll(pagemap int, pieces []page.Range, fresh bool) error {
	found := make([]survey, len(pieces))
	err := parallel.All(len(pieces), func(i int) error { return found[i].take(pagemap, pieces[i], fresh) })
	join := func(to *page.Ranges, more page.Ranges) {
		if len(more) > 0 {
			*to = append(to.Append(more[0]), more[1:]...)
		}
	}
	for _, f := range found {
		join(&s.written, f.written)
		join(&s.empty, f.empty)
		join(&s.guards, f.guards)
	}
	return err
}

// surveyShare is the least memory whose survey is worth waking another thread.
const surveyShare = 512 << 20

// divide splits all addresses into pieces that take about equally long to survey,
// going by the pages that held data earlier.
func divide(data page.Ranges) (pieces []page.Range) {
	size := page.Ceil(max(surveyShare, data.Len()/uint64(copiers())))
	start, room := uint64(0), size
	for _, r := range data {
		for ; r.Len() > room; room = size {
			r.Start += room
			pieces, start = append(pieces, page.Range{Start: start, End: r.Start}), r.Start
		}
		room -= r.Len()
	}
	return append(pieces, page.Range{Start: start, End: top})
}
