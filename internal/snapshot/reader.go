package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/page"
)

const (
	// One request reads neighbouring frames up to maxSpan bytes, across gaps up to maxGap.
	maxSpan       = 2 << 20
	maxGap        = 64 << 10
	parallelReads = 16
)

var (
	spanBuffers  = sync.Pool{New: func() any { return new([maxSpan]byte) }}
	frameBuffers = sync.Pool{New: func() any { return new([frameBytes + 64]byte) }} // The decoder is faster with slack.
	zeroFrame    [frameBytes]byte
)

// A Generation is one saved cut, opened for reading. Goroutines may share it.
// It implements [page.Source].
type Generation struct {
	// State is what the committer gave as [Cut.State].
	State []byte

	repo     *Repo
	manifest manifest
	layers   []layer
	index    index
}

// Open reads the state and index of the generation whose manifest is at ref.
// The zero Ref opens generation 0, which is empty.
func (r *Repo) Open(ctx context.Context, ref Ref) (*Generation, error) {
	g := &Generation{repo: r}
	if ref == (Ref{}) {
		return g, nil
	}
	var err error
	if g.manifest, err = r.manifest(ctx, ref); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.record(ctx, g.manifest.State, &g.State) })
	g.layers = make([]layer, len(g.manifest.Layers))
	for i, ref := range g.manifest.Layers {
		group.Go(func() error {
			var stored storedLayer
			if err := r.record(ctx, ref, &stored); err != nil {
				return err
			}
			x, err := stored.index()
			g.layers[i] = layer{x, ref}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("fetch generation %d: %w", g.manifest.Generation, err)
	}
	for _, l := range g.layers {
		g.index = g.index.under(l.index, true)
	}
	return g, nil
}

// Space implements [page.Source].
func (g *Generation) Space(name string) page.Space { return space{g.repo, g.index[name]} }

type space struct {
	repo    *Repo
	extents extents
}

func (s space) Present() page.Ranges { return s.extents.ranges() }

func (s space) Read(ctx context.Context, p []byte, off uint64) error {
	clear(p)
	return s.Load(ctx, page.Ranges{{Start: off, End: off + uint64(len(p))}}, func(data []byte, at uint64) error {
		copy(p[at-off:], data)
		return nil
	})
}

func (s space) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	var stored extents
	for _, e := range s.extents.within(want) {
		if e.frame != zeros {
			stored = append(stored, e)
			continue
		}
		for off := e.Start; off < e.End; off += frameBytes {
			if err := put(zeroFrame[:min(frameBytes, e.End-off)], off); err != nil {
				return err
			}
		}
	}
	slices.SortFunc(stored, func(a, b extent) int {
		if a.frame == b.frame {
			return cmp.Compare(a.skip, b.skip)
		}
		return cmp.Or(cmp.Compare(a.frame.Key, b.frame.Key), cmp.Compare(a.frame.Offset, b.frame.Offset))
	})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for len(stored) > 0 {
		batch := stored[:spanOf(stored)]
		stored = stored[len(batch):]
		group.Go(func() error { return s.repo.loadSpan(ctx, batch, put) })
	}
	return group.Wait()
}

// spanOf returns how many of the extents, which are in the order of their frames, one request should read.
func spanOf(s extents) int {
	first := s[0].frame
	for i := 1; i < len(s); i++ {
		f, prev := s[i].frame, s[i-1].frame
		if f.Key != first.Key || f.Offset > prev.Offset+prev.Length+maxGap || f.Offset+f.Length > first.Offset+maxSpan {
			return i
		}
	}
	return len(s)
}

func (r *Repo) loadSpan(ctx context.Context, s extents, put func([]byte, uint64) error) error {
	var frames []*frame
	first, end := s[0].frame, uint64(0)
	for i, e := range s {
		if i == 0 || e.frame != s[i-1].frame {
			frames = append(frames, e.frame)
			end = max(end, e.frame.Offset+e.frame.Length)
		}
	}
	span := spanBuffers.Get().(*[maxSpan]byte)
	defer spanBuffers.Put(span)
	bytesOf := func(f *frame) []byte { return span[f.Offset-first.Offset:][:f.Length] }
	err := r.fetch(ctx, first.Key, span[:end-first.Offset], first.Offset, func() error {
		for _, f := range frames {
			if err := f.verify(bytesOf(f)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("fetch pages: %w", err)
	}

	scratch := frameBuffers.Get().(*[frameBytes + 64]byte)
	defer frameBuffers.Put(scratch)
	for _, f := range frames {
		pages := bytesOf(f)
		if size := int(f.pages) * page.Size; len(pages) != size {
			if pages, err = decompressor.DecodeAll(pages, scratch[:0]); err != nil || len(pages) != size {
				return fmt.Errorf("%w: %s at %d does not hold %d pages", ErrCorrupt, f.Key, f.Offset, f.pages)
			}
		}
		for ; len(s) > 0 && s[0].frame == f; s = s[1:] {
			if err := put(pages[s[0].skip:][:s[0].Len()], s[0].Start); err != nil {
				return err
			}
		}
	}
	return nil
}
