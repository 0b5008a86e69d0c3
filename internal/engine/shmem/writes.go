package shmem

import (
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

// Writes says, of some objects, which pages alone may have been written through mappings since an instant before
// the last [Tracker.Ahead]. A pause then hashes only those. A nil Writes knows of no object.
type Writes struct {
	since time.Time
	pages map[key]page.Ranges
}

// NewWrites returns a Writes that knows of no object yet.
func NewWrites(since time.Time) *Writes { return &Writes{since, map[key]page.Ranges{}} }

// Add notes the pages that one mapping may have written. Every mapping that an object has had
// since that instant must be added, or none. A memfd has other ways to be written.
func (w *Writes) Add(inode uint64, segment bool, pages page.Ranges) {
	k := key{inode: inode, segment: segment}
	w.pages[k] = w.pages[k].Union(pages)
}

// suspects returns the pages of an object that may have changed since Ahead.
func (w *Writes) suspects(m *member) page.Ranges {
	if w == nil || m.Memfd != nil {
		return page.All()
	}
	pages, known := w.pages[m.key]
	if !known || m.Segment != nil && w.attachedSince(m.attached) {
		return page.All()
	}
	return pages
}

// attachedSince reports whether a segment with that time of its last attachment may have had a mapping
// that came and went. The time is in whole seconds of a coarse wall clock, which can be set back.
func (w *Writes) attachedSince(last int64) bool {
	now := time.Now()
	setBack := now.Sub(w.since) - now.Round(0).Sub(w.since.Round(0))
	return last >= w.since.Add(-time.Second/2).Unix() || setBack > time.Second/4
}
