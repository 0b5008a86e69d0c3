package packstore

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A Twin is a provisional cut that is about to be committed. Its own packs are only in a cache, and the commit stores the
// same pages in others. It reads the cut for as long as that is whole, and from then on the committed generation.
// Goroutines may share it.
type Twin struct {
	cut *Generation
	// committed is nil until [Twin.Committed], and stored until the cut has failed after that.
	committed atomic.Pointer[format.Ref]
	opening   sync.Mutex
	stored    atomic.Pointer[Generation]
}

// AwaitCommit makes a provisional cut's spaces those of the returned twin. It must come before any other use of g.
func (g *Generation) AwaitCommit() *Twin {
	g.twin = &Twin{cut: g}
	return g.twin
}

// Committed names the manifest under which the store has the cut. t may be nil.
func (t *Twin) Committed(manifest format.Ref) {
	if t != nil {
		t.committed.Store(&manifest)
	}
}

// Stored returns what Committed was given, or the zero value. t may be nil.
func (t *Twin) Stored() format.Ref {
	if t == nil || t.committed.Load() == nil {
		return format.Ref{}
	}
	return *t.committed.Load()
}

// replace returns the committed generation, if that can make up for the cut's failure.
func (t *Twin) replace(ctx context.Context, failure error) (*Generation, error) {
	manifest := t.Stored()
	if !Lost(failure) || manifest == (format.Ref{}) {
		return nil, failure
	}
	t.opening.Lock()
	defer t.opening.Unlock()
	if t.stored.Load() == nil {
		g, err := t.cut.packs.Open(ctx, manifest)
		if err != nil {
			return nil, err
		}
		t.stored.Store(g)
	}
	return t.stored.Load(), nil
}

// A twinSpace is one space of a [Twin]. The embedded one is the cut's.
type twinSpace struct {
	page.Space
	twin *Twin
	name string
	// replaced is nil until the space has been read from the committed generation.
	replaced atomic.Pointer[page.Space]
}

func (s *twinSpace) in(g *Generation) page.Space {
	if s.replaced.Load() == nil {
		s.replaced.Store(new(g.Space(s.name)))
	}
	return *s.replaced.Load()
}

func (s *twinSpace) Together(want page.Ranges) page.Ranges {
	if g := s.twin.stored.Load(); g != nil {
		return s.in(g).Together(want)
	}
	return s.Space.Together(want)
}

func (s *twinSpace) Read(ctx context.Context, p []byte, off uint64) (err error) {
	g := s.twin.stored.Load()
	if g == nil {
		if g, err = s.twin.replace(ctx, s.Space.Read(ctx, p, off)); g == nil {
			return err
		}
	}
	return s.in(g).Read(ctx, p, off)
}

func (s *twinSpace) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) (err error) {
	if g := s.twin.stored.Load(); g != nil {
		return s.in(g).Load(ctx, want, put)
	}
	var mu sync.Mutex
	var passed []page.Range
	err = s.Space.Load(ctx, want, func(p []byte, off uint64) error {
		mu.Lock()
		passed = append(passed, page.Range{Start: off, End: off + uint64(len(p))})
		mu.Unlock()
		return put(p, off)
	})
	g, err := s.twin.replace(ctx, err)
	if g == nil {
		return err
	}
	slices.SortFunc(passed, func(a, b page.Range) int { return cmp.Compare(a.Start, b.Start) })
	var done page.Ranges
	for _, r := range passed {
		done = done.Append(r)
	}
	return s.in(g).Load(ctx, want.Subtract(done), put)
}
