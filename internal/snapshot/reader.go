package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

const (
	// One request reads neighbouring frames up to maxSpan bytes, across gaps up to maxGap.
	maxSpan       = 2 << 20
	maxGap        = 64 << 10
	parallelReads = 16
)

// A frameBuffer has slack, with which the decoder is faster.
type frameBuffer [frameBytes + 64]byte

var (
	// frameBuffers lends them.
	frameBuffers = pool.Pool[frameBuffer]{}
	// zeroFrame is a frame's worth of zeros. Nobody may write to it.
	zeroFrame [frameBytes]byte
)

var spanBuffers = pool.Pool[[maxSpan]byte]{}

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
func (g *Generation) Space(name string) page.Space {
	return patchedSpace{newFramedSpace(space{g.repo, g.index[name]}), space{g.repo, g.index[patchPrefix+name]}}
}

// A space is pages as they are stored, with no patch applied.
type space struct {
	repo    *Repo
	extents extents
}

func (s space) Present() page.Ranges { return s.extents.ranges() }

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
	group, ctx := errgroup.WithContext(blob.Immutable(ctx))
	group.SetLimit(page.Width(ctx, parallelReads))
	for batch := range spans(stored) {
		group.Go(func() error {
			return s.repo.fetchSpan(ctx, batch, func(stored []byte) error { return unpack(batch, stored, put) })
		})
	}
	return group.Wait()
}

// load passes the pages of some extents to put as they are stored, with no patch applied.
func (r *Repo) load(ctx context.Context, s extents, put func([]byte, uint64) error) error {
	return space{r, s}.Load(ctx, page.All(), put)
}

// spans sorts extents by where they are stored, and yields those that one request should read.
func spans(s extents) iter.Seq[extents] {
	slices.SortFunc(s, func(a, b extent) int {
		if a.frame == b.frame {
			return cmp.Compare(a.skip, b.skip)
		}
		return cmp.Or(cmp.Compare(a.frame.Key, b.frame.Key), cmp.Compare(a.frame.Offset, b.frame.Offset))
	})
	return func(yield func(extents) bool) {
		for first, i := 0, 1; i <= len(s); i++ {
			if i < len(s) && sameSpan(s[first].frame, s[i-1].frame, s[i].frame) {
				continue
			}
			if !yield(s[first:i]) {
				return
			}
			first = i
		}
	}
}

func sameSpan(first, previous, f *frame) bool {
	return f.Key == first.Key && f.end() <= first.Offset+maxSpan && f.Offset <= previous.end()+maxGap
}

func (f *frame) end() uint64 { return f.Offset + f.Length }

// in returns the frame's bytes in a span that begins with first.
func (f *frame) in(span []byte, first *frame) []byte { return span[f.Offset-first.Offset:][:f.Length] }

// fetchSpan reads and verifies the frames of one span, and lends their bytes to use.
func (r *Repo) fetchSpan(ctx context.Context, s extents, use func(stored []byte) error) error {
	first, end := s[0].frame, uint64(0)
	for _, e := range s {
		end = max(end, e.frame.end())
	}
	buffer := spanBuffers.Get()
	defer spanBuffers.Put(buffer)
	span := buffer[:end-first.Offset]
	err := r.fetch(ctx, first.Key, span, first.Offset, func() (err error) {
		for i := 0; i < len(s) && err == nil; i++ {
			if f := s[i].frame; i == 0 || f != s[i-1].frame {
				err = f.verify(f.in(span, first))
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("fetch pages: %w", err)
	}
	return use(span)
}

// unpack passes the pages of a span's extents to put.
func unpack(s extents, span []byte, put func([]byte, uint64) error) (err error) {
	scratch := frameBuffers.Get()
	defer frameBuffers.Put(scratch)
	var pages []byte
	for i, e := range s {
		if f := e.frame; i == 0 || f != s[i-1].frame {
			if pages, err = f.decode(f.in(span, s[0].frame), scratch); err != nil {
				return err
			}
		}
		if err := put(pages[e.skip:][:e.Len()], e.Start); err != nil {
			return err
		}
	}
	return nil
}

// isRecent reports whether a pack is from one of the last few generations.
func (m *manifest) isRecent(pack packInfo) bool {
	const few = 8
	return pack.Generation+few > m.Generation
}

// Recent returns how many bytes of the spaces whose names begin so were written in the last few generations.
// It tells a hot actor from a typical one, and that from an idle one.
func (g *Generation) Recent(prefix string) (size uint64) {
	for name, s := range g.index {
		if !strings.HasPrefix(strings.TrimPrefix(name, patchPrefix), prefix) {
			continue
		}
		for _, e := range s {
			if e.frame.stored() && g.manifest.isRecent(g.manifest.Packs[e.frame.Key]) {
				size += e.Len()
			}
		}
	}
	return size
}
