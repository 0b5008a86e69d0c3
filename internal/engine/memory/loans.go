package memory

import (
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
)

// A new fork has all its pages to save, but shares nearly all of them. A page that lies in the same frame as a relative's
// at that address is not copied: the stage is told to borrow it. Only a pause decides that, and it stands once committed.

const (
	// worthBorrowing is the least that an address space must have to copy for its frames to be looked at.
	worthBorrowing = 256 << 10
	// Frames are compared in aligned windows of this size.
	loanWindow = 4 << 20
)

// A claim is the private pages that an address space holds, and those of them that it has yet to save.
type claim struct {
	pagemap      int
	holds, wants page.Ranges
}

// loans maps the index of each lender's claim to the pages that it lends to one borrower.
type loans map[int]page.Ranges

func (l loans) pages() page.Ranges {
	var all []page.Range
	for _, pages := range l {
		all = append(all, pages...)
	}
	return page.Normalize(all)
}

// findLoans returns what each claim can borrow. No page is lent that is itself borrowed. Of those who all
// want a page, the first saves it. While the processes run, the answer is only a guess.
func findLoans(claims []claim) []loans {
	found := make([]loans, len(claims))
	if len(claims) < 2 || !slices.ContainsFunc(claims, func(c claim) bool { return c.wants.Len() >= worthBorrowing }) {
		return found
	}
	var held, wanted []page.Range
	for _, c := range claims {
		held = append(held, c.holds...)
	}
	common, _ := overlaps(held)
	for i := range claims {
		c := &claims[i]
		if c.wants = c.wants.Intersect(common); c.wants.Len() < worthBorrowing {
			c.wants = nil
		}
		c.holds, wanted = c.holds.Subtract(c.wants), append(wanted, c.wants...)
	}
	var windows []uint64
	for _, r := range page.Normalize(wanted) {
		for start := r.Start / loanWindow * loanWindow; start < r.End; start += loanWindow {
			windows = append(windows, start)
		}
	}
	windows = slices.Compact(windows)
	runs := make([][]lentRun, len(windows))
	_ = parallel.All(len(windows), func(i int) error {
		runs[i] = lendIn(claims, windows[i])
		return nil
	})
	for _, run := range slices.Concat(runs...) {
		if found[run.to] == nil {
			found[run.to] = loans{}
		}
		found[run.to][run.from] = found[run.to][run.from].Append(run.Range)
	}
	return found
}

// afterLending is where a test has the kernel reclaim memory.
var afterLending = func() {}

// checkCopied looks for pages that have just been copied as zeros, because the kernel had taken them under MADV_FREE.
// It takes a shared page only from those who have freed it, so such a copy must not stand for a borrower's, now or later.
func (pt *part) checkCopied(pagemap int, pages page.Ranges) error {
	if len(pages) == 0 {
		return nil
	}
	span := page.Range{Start: pages[0].Start, End: pages[len(pages)-1].End}
	held, err := matches(pagemap, span, query{inverted: isZero, all: isZero, any: isPresent | isSwapped, report: isZero})
	if err != nil {
		return err
	}
	if pt.vanished = pt.vanished.Union(pages.Subtract(held)); len(pt.vanished.Intersect(pt.lent)) > 0 {
		return fmt.Errorf("the kernel has taken a freed page that a fork still has: %w", obstacle.Busy)
	}
	return nil
}

// frames has the frame of each page of a window that is private and yet mapped more than once, and zero for the others.
type frames [loanWindow / page.Size]uint64

// read finds the frames of some pages in the window at start, and reports whether there are any.
func (f *frames) read(pagemap int, start uint64, pages page.Ranges) (found bool) {
	pages = pages.Intersect(page.Ranges{{Start: start, End: start + loanWindow}})
	if clear(f[:]); len(pages) == 0 {
		return false
	}
	var buf [len(f) * entrySize]byte
	first, end := pages[0].Start, pages[len(pages)-1].End
	entries := buf[:(end-first)/page.Size*entrySize]
	if n, err := unix.Pread(pagemap, entries, int64(first/page.Size*entrySize)); err != nil || n < len(entries) {
		return false // Its pages are copied, which reports any lasting error.
	}
	for _, r := range pages {
		for at := r.Start; at < r.End; at += page.Size {
			entry := binary.NativeEndian.Uint64(entries[(at-first)/page.Size*entrySize:])
			if entry&(entryPresent|entryFile|entryExclusive) == entryPresent {
				f[(at-start)/page.Size], found = entry&entryFrame, true
			}
		}
	}
	return found
}

// A borrower is a claim that wants shared pages in one window.
type borrower struct {
	claim  int
	frames frames
	from   [len(frames{})]int32 // each page's lender, plus one
	open   int                  // at most how many have a frame and no lender
}

type lentRun struct {
	page.Range
	from, to int
}

// borrow takes from a lender what the two have in the same frames.
func (b *borrower) borrow(lender int, theirs *frames) {
	b.open = 0
	for i, frame := range &b.frames {
		switch {
		case frame == 0 || b.from[i] != 0:
		case frame == theirs[i]:
			b.from[i] = int32(lender + 1)
		default:
			b.open++
		}
	}
}

// lendIn finds the loans in the window at start.
func lendIn(claims []claim, start uint64) (runs []lentRun) {
	var borrowers []*borrower
	var theirs frames
	for i, c := range claims {
		if theirs.read(c.pagemap, start, c.wants) {
			borrowers = append(borrowers, &borrower{claim: i, frames: theirs, open: 1})
		}
	}
	lend := func(lender int, to []*borrower) {
		for _, b := range to {
			if b.open > 0 {
				b.borrow(lender, &theirs)
			}
		}
	}
	for i := 0; i < len(claims) && slices.ContainsFunc(borrowers, func(b *borrower) bool { return b.open > 0 }); i++ {
		if theirs.read(claims[i].pagemap, start, claims[i].holds) {
			lend(i, borrowers)
		}
	}
	// The kernel moves pages even in a pause, and uses their frames again. So only those count that have stayed throughout.
	for _, b := range borrowers {
		theirs.read(claims[b.claim].pagemap, start, claims[b.claim].wants)
		for i, frame := range &theirs {
			if frame != b.frames[i] {
				b.frames[i], b.from[i] = 0, 0
			}
		}
	}
	for n, b := range borrowers {
		for i, from := range &b.from {
			at := start + uint64(i)*page.Size
			if theirs[i] = 0; from == 0 {
				theirs[i] = b.frames[i]
			} else if i > 0 && b.from[i-1] == from {
				runs[len(runs)-1].End += page.Size
			} else {
				runs = append(runs, lentRun{page.Range{Start: at, End: at + page.Size}, int(from - 1), b.claim})
			}
		}
		if b.open > 0 {
			lend(b.claim, borrowers[n+1:])
		}
	}
	return runs
}
