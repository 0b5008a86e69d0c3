package packstore

import (
	"context"
	"math/bits"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// framesWidth is how many requests [Generation.EachFrame] makes at once.
const framesWidth = 4

// EachFrame lends use, on several goroutines, the decrypted content of each frame that g reads. In one
// that also has pages which g does not read, those are zeros, and the codec may be another.
func (g *Generation) EachFrame(ctx context.Context, use func(f format.Frame, content []byte) error) error {
	var frames format.Extents
	live := map[format.Ref]uint64{}
	for _, s := range g.Index {
		for _, e := range s {
			if !e.Frame.Stored() {
				continue
			}
			if live[e.Frame.Ref] == 0 {
				frames = append(frames, e)
			}
			live[e.Frame.Ref] |= e.Mask()
		}
	}
	group, ctx := errgroup.WithContext(blob.Immutable(ctx))
	group.SetLimit(framesWidth)
	for batch := range spans(frames) {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return g.packs.fetchSpan(ctx, batch, func(span []byte) error {
				pack := decrypter{ring: g.packs.ring}
				for _, e := range batch {
					content, err := pack.open(nil, e.Frame.Ref, e.Frame.In(span, batch[0].Frame))
					if err == nil {
						err = withOnly(live[e.Frame.Ref], *e.Frame, content, use)
					}
					if err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// withOnly calls use with a frame in which the pages that have no bit in live are zeros.
func withOnly(live uint64, f format.Frame, content []byte, use func(format.Frame, []byte) error) error {
	if bits.OnesCount64(live) == int(f.Pages) {
		return use(f, content)
	}
	plain, packed := format.FrameBuffers.Get(), format.FrameBuffers.Get()
	defer format.FrameBuffers.Put(plain)
	defer format.FrameBuffers.Put(packed)
	pages, err := f.Decode(content, plain)
	if err != nil {
		return err
	}
	for i := range int(f.Pages) {
		if live>>i&1 == 0 {
			clear(pages[i*page.Size:][:page.Size])
		}
	}
	content = f.Encode(pages, format.MinLZ, packed)
	return use(f, content)
}
