package packstore

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

const (
	// One request reads neighbouring frames up to maxSpan bytes, across gaps up to maxGap.
	maxSpan       = 2 << 20
	maxGap        = 64 << 10
	parallelReads = 16
)

var spanBuffers = pool.Pool[[maxSpan]byte]{}

// A Generation is one saved cut, opened for reading. Goroutines may share it.
// It implements [page.Source].
type Generation struct {
	// State is what the committer gave as [Cut.State].
	State []byte

	packs    *Store
	Manifest format.Manifest
	Layers   []format.Layer
	Index    format.Index
	// twin is nil unless it is a provisional cut that an instance is made of.
	twin *Twin
}

// Open reads the state and index of the generation whose manifest is at ref.
// The zero Ref opens generation 0, which is empty.
func (ps *Store) Open(ctx context.Context, ref format.Ref) (*Generation, error) {
	return ps.open(ctx, ref, true)
}

// OpenIndex is Open without the state.
func (ps *Store) OpenIndex(ctx context.Context, ref format.Ref) (*Generation, error) {
	return ps.open(ctx, ref, false)
}

func (ps *Store) open(ctx context.Context, ref format.Ref, withState bool) (*Generation, error) {
	g := &Generation{packs: ps}
	if ref == (format.Ref{}) {
		return g, nil
	}
	var err error
	if g.Manifest, err = ps.Manifest(ctx, ref); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	if withState {
		group.Go(func() error { return ps.readState(ctx, g) })
	}
	g.Layers = make([]format.Layer, len(g.Manifest.Layers))
	for i, ref := range g.Manifest.Layers {
		group.Go(func() error {
			var stored format.StoredLayer
			if err := ps.Record(ctx, ref, &stored); err != nil {
				return err
			}
			x, err := stored.Index()
			g.Layers[i] = format.Layer{Index: x, Ref: ref}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("fetch generation %d: %w", g.Manifest.Generation, err)
	}
	for _, l := range g.Layers {
		g.Index = g.Index.Under(l.Index, true)
	}
	return g, nil
}

// Spaces returns those of a generation whose index the caller has.
func (ps *Store) Spaces(m format.Manifest, index format.Index) page.Source {
	return &Generation{packs: ps, Manifest: m, Index: index}
}

// Space implements [page.Source].
func (g *Generation) Space(name string) page.Space {
	s := patchedSpace{newFramedSpace(space{g.packs, g.Index[name], g.Manifest.Packs}), space{g.packs, g.Index[format.PatchPrefix+name], nil}}
	if g.twin != nil {
		return &twinSpace{Space: s, twin: g.twin, name: name}
	}
	return s
}

// A space is pages as they are stored, with no patch applied.
type space struct {
	packs   *Store
	extents format.Extents
	// infos describes the packs, or is nil.
	infos map[string]format.PackInfo
}

func (s space) Present() page.Ranges { return s.extents.Ranges() }

func (s space) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	var stored format.Extents
	for _, e := range s.extents.Within(want) {
		if e.Frame != format.Zeros {
			stored = append(stored, e)
			continue
		}
		for off := e.Start; off < e.End; off += format.FrameBytes {
			if err := put(format.ZeroFrame[:min(format.FrameBytes, e.End-off)], off); err != nil {
				return err
			}
		}
	}
	batches, bulk := slices.Collect(spans(stored)), want.Len() > maxSpan
	load := func(ctx context.Context, batch format.Extents) error {
		if bulk {
			defer page.AwaitTurn(ctx)()
		}
		return s.packs.fetchSpan(ctx, batch, func(stored []byte) error {
			if bulk {
				defer page.AwaitProcessor(ctx)()
			}
			return s.packs.unpack(batch, stored, put)
		})
	}
	if len(batches) == 1 { // Someone is likely to wait for it, and a second goroutine would take two wakings.
		return load(blob.Immutable(ctx), batches[0])
	}
	group, failed := errgroup.WithContext(blob.Immutable(ctx))
	group.SetLimit(page.Width(ctx, parallelReads))
	// What was written last is the likeliest to be used next.
	slices.SortStableFunc(batches, func(a, b format.Extents) int {
		return cmp.Compare(s.infos[b[0].Frame.Key].Generation, s.infos[a[0].Frame.Key].Generation)
	})
	for _, batch := range batches {
		group.Go(func() error {
			if failed.Err() != nil { // A cache would not notice.
				return failed.Err()
			}
			return load(failed, batch)
		})
	}
	return group.Wait()
}

// LoadStored passes the pages of some extents to put as they are stored, with no patch applied.
func (ps *Store) LoadStored(ctx context.Context, s format.Extents, put func([]byte, uint64) error) error {
	return space{ps, s, nil}.Load(ctx, page.All(), put)
}

// spans sorts extents by where they are stored, and yields those that one request should read.
func spans(s format.Extents) iter.Seq[format.Extents] { return spansAcross(s, maxSpan, maxGap) }

// spansAcross is spans with other limits on the length of a request, and on the gaps that it reads too.
func spansAcross(s format.Extents, length, gap uint64) iter.Seq[format.Extents] {
	slices.SortFunc(s, func(a, b format.Extent) int {
		if a.Frame == b.Frame {
			return cmp.Compare(a.Skip, b.Skip)
		}
		return cmp.Or(cmp.Compare(a.Frame.Key, b.Frame.Key), cmp.Compare(a.Frame.Offset, b.Frame.Offset))
	})
	return func(yield func(format.Extents) bool) {
		for first, i := 0, 1; i <= len(s); i++ {
			if i < len(s) && sameSpan(s[first].Frame, s[i-1].Frame, s[i].Frame, length, gap) {
				continue
			}
			if !yield(s[first:i]) {
				return
			}
			first = i
		}
	}
}

func sameSpan(first, previous, f *format.Frame, length, gap uint64) bool {
	return f.Key == first.Key && f.End() <= first.Offset+length && f.Offset <= previous.End()+gap
}

// fetchSpan reads and verifies the frames of one span, and lends their bytes to use.
func (ps *Store) fetchSpan(ctx context.Context, s format.Extents, use func(stored []byte) error) error {
	first, end := s[0].Frame, uint64(0)
	for _, e := range s {
		end = max(end, e.Frame.End())
	}
	buffer := spanBuffers.Get()
	defer spanBuffers.Put(buffer)
	span := buffer[:end-first.Offset]
	if err := ps.fetch(ctx, first.Key, span, first.Offset, func() error { return verifySpan(s, span) }); err != nil {
		return fmt.Errorf("fetch pages: %w", err)
	}
	return use(span)
}

func verifySpan(s format.Extents, span []byte) (err error) {
	for i := 0; i < len(s) && err == nil; i++ {
		if f := s[i].Frame; i == 0 || f != s[i-1].Frame {
			err = f.Verify(f.In(span, s[0].Frame))
		}
	}
	return err
}

// unpack passes the pages of a span's extents to put.
func (ps *Store) unpack(s format.Extents, span []byte, put func([]byte, uint64) error) (err error) {
	decrypted, scratch, pack := format.FrameBuffers.Get(), format.FrameBuffers.Get(), decrypter{ring: ps.ring}
	defer format.FrameBuffers.Put(decrypted)
	defer format.FrameBuffers.Put(scratch)
	var pages []byte
	for i, e := range s {
		if f := e.Frame; i == 0 || f != s[i-1].Frame {
			if pages, err = pack.open(decrypted[:0], f.Ref, f.In(span, s[0].Frame)); err != nil {
				return err
			}
			if pages, err = f.Decode(pages, scratch); err != nil {
				return err
			}
		}
		if err := put(pages[e.Skip:][:e.Len()], e.Start); err != nil {
			return err
		}
	}
	return nil
}

// Recent returns how many bytes of the spaces whose names begin so were written in the last few generations.
// It tells a hot actor from a typical one, and that from an idle one. The generations up to stale do not count.
func (g *Generation) Recent(prefix string, stale uint64) (size uint64) {
	counts := func(pack format.PackInfo) bool {
		return g.Manifest.IsRecent(pack) && (stale == 0 || pack.Generation > stale)
	}
	for name := range g.Index {
		if strings.HasPrefix(strings.TrimPrefix(name, format.PatchPrefix), prefix) {
			size += g.storedIn(name, counts).Len()
		}
	}
	return size
}

// RecentPages returns the pages of one space that [Generation.Recent] counts.
func (g *Generation) RecentPages(space string) page.Ranges {
	return g.recent(space).Union(g.recent(format.PatchPrefix + space))
}

// NewPages returns the pages of one space that the generation itself has stored whole.
func (g *Generation) NewPages(space string) page.Ranges {
	return g.storedIn(space, func(pack format.PackInfo) bool { return pack.Generation == g.Manifest.Generation })
}

func (g *Generation) recent(name string) page.Ranges { return g.storedIn(name, g.Manifest.IsRecent) }

func (g *Generation) storedIn(name string, packs func(format.PackInfo) bool) (pages page.Ranges) {
	for _, e := range g.Index[name] {
		if e.Frame.Stored() && packs(g.Manifest.Packs[e.Frame.Key]) {
			pages = pages.Append(e.Range)
		}
	}
	return pages
}

// Since returns the pages of a space that may differ from those of another generation, or be present in only one of the two.
// It goes by where they are stored, and reads none.
func (g *Generation) Since(other *Generation, space string) page.Ranges {
	patches := format.PatchPrefix + space
	return g.Index[space].Differences(other.Index[space]).Union(g.Index[patches].Differences(other.Index[patches]))
}

// Spaces returns the names of the generation's spaces, in order.
func (g *Generation) Spaces() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.Index)), format.IsPatches)
}
