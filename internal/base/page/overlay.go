package page

import (
	"context"
	"errors"
	"sync"
)

// ErrOverlayClosed is the failure of a read that needs the changes of a closed [Overlay].
var ErrOverlayClosed = errors.New("the cut has been closed")

// An Overlay is a [Source] with the content that a cut's changes make of an earlier one. Goroutines may share it.
type Overlay struct {
	base    Source
	changes map[string]Change

	mu     sync.RWMutex // held shared while a change's Data is read
	closed bool
}

// NewOverlay lays changes over base. Spaces that they do not name are empty.
func NewOverlay(base Source, changes []Change) *Overlay {
	o := &Overlay{base: base, changes: make(map[string]Change, len(changes))}
	for _, c := range changes {
		o.changes[c.Space] = c
	}
	return o
}

// Close returns once no change's Data is being read, or ever will be.
func (o *Overlay) Close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
}

// Space implements [Source].
func (o *Overlay) Space(name string) Space {
	s := o.own(name)
	for _, l := range o.changes[name].Borrowed {
		for _, p := range o.own(l.From) {
			s = append(s, piece{p.pages.Intersect(l.Pages), p.load})
		}
	}
	return s
}

// own returns a space without what it borrows.
func (o *Overlay) own(name string) pieces {
	const atOnce = 1 << 20
	c, named := o.changes[name]
	s := pieces{{c.Written, func(ctx context.Context, want Ranges, put func([]byte, uint64) error) error {
		buffer := make([]byte, min(want.Len(), atOnce))
		for _, r := range want {
			for off := r.Start; off < r.End; off += atOnce {
				p := buffer[:min(atOnce, r.End-off)]
				if err := errors.Join(ctx.Err(), o.read(c, p, off)); err != nil {
					return err
				}
				if err := put(p, off); err != nil {
					return err
				}
			}
		}
		return nil
	}}}
	if named && !c.Reset {
		base := o.base.Space(name)
		s = append(s, piece{base.Present().Subtract(c.Discarded).Subtract(c.Written), base.Load})
	}
	return s
}

func (o *Overlay) read(c Change, p []byte, off uint64) error {
	o.mu.RLock()
	defer o.mu.RUnlock()
	if o.closed {
		return ErrOverlayClosed
	}
	if n, err := c.Data.ReadAt(p, int64(off)); n < len(p) {
		return err
	}
	return nil
}

// A piece is the pages of a space that come from one place.
type piece struct {
	pages Ranges
	load  func(context.Context, Ranges, func([]byte, uint64) error) error
}

// pieces is a [Space]. No page is in two of them.
type pieces []piece

func (s pieces) Present() Ranges {
	var all []Range
	for _, p := range s {
		all = append(all, p.pages...)
	}
	return Normalize(all)
}

func (pieces) Together(want Ranges) Ranges { return want }

func (s pieces) Load(ctx context.Context, want Ranges, put func([]byte, uint64) error) error {
	for _, p := range s {
		if pages := want.Intersect(p.pages); len(pages) > 0 {
			if err := p.load(ctx, pages, put); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s pieces) Read(ctx context.Context, p []byte, off uint64) error {
	clear(p)
	want := Normalize([]Range{{Start: Floor(off), End: Floor(off + uint64(len(p)) + Size - 1)}})
	return s.Load(ctx, want, func(pages []byte, at uint64) error {
		from := max(at, off)
		copy(p[from-off:], pages[from-at:])
		return nil
	})
}
