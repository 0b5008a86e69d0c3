package snapshot

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A relocation says where the live pages of some frames have been copied to. It goes by frames and not by the pages' offsets,
// so a page that several spaces share is copied once, and it also holds for a later index in which a page has been borrowed.
type relocation map[format.Ref]*relocated

// A relocated is one frame. Those of its pages that have a bit in live follow one another in to, from its page first on.
type relocated struct {
	from, to *format.Frame
	live     uint64
	first    int
}

func (r *relocated) pages() int { return bits.OnesCount64(r.live) }

// layer returns the extents of x that have been copied, as they lie in the copies.
// Precondition: x reads no page of those frames that was dead when they were copied.
func (m relocation) layer(x format.Index) format.Index {
	moved := format.Index{}
	for name, s := range x {
		for _, e := range s {
			if r := m[e.Frame.Ref]; r != nil {
				before := bits.OnesCount64(r.live & (1<<(e.Skip/page.Size) - 1))
				moved[name] = moved[name].Append(format.Extent{Range: e.Range, Frame: r.to, Skip: uint64(r.first+before) * page.Size})
			}
		}
	}
	return moved
}

// repack copies the pages of x. A frame of which at most deadPercent are dead is copied as it is stored, and the others are merged.
func (p *packer) repack(x format.Index, deadPercent int) (relocation, error) {
	m, names, bySpace := relocation{}, slices.Sorted(maps.Keys(x)), map[string][]*relocated{}
	for _, name := range names {
		for _, e := range x[name] {
			r := m[e.Frame.Ref]
			if r == nil {
				r = &relocated{from: e.Frame}
				m[e.Frame.Ref], bySpace[name] = r, append(bySpace[name], r)
			}
			r.live |= e.Mask()
		}
	}
	source, done := p.repo.Packs.Prefetch(p.ctx, x)
	defer done()
	p.source = source
	var work errgroup.Group
	work.SetLimit(max(parallelFrames, runtime.GOMAXPROCS(0)/2))
	for _, name := range names {
		p.repackSpace(&work, bySpace[name], deadPercent)
		if len(bySpace[name])*format.FrameBytes > p.ownPack() && work.Wait() == nil {
			p.flushOver(p.ownPack())
		}
	}
	if err := cmp.Or(work.Wait(), p.ctx.Err()); err != nil {
		return nil, firstCause(p.ctx, err)
	}
	return m, nil
}

func (p *packer) repackSpace(work *errgroup.Group, frames []*relocated, deadPercent int) {
	var batch []*relocated
	pages := 0
	merge := func() {
		if full := batch; len(full) > 0 {
			work.Go(func() error { return p.mergeFrames(full) })
		}
		batch, pages = nil, 0
	}
	for _, r := range frames {
		if p.ctx.Err() != nil {
			return
		}
		if 100*r.pages() >= (100-deadPercent)*int(r.from.Pages) {
			r.live = math.MaxUint64
			work.Go(func() error { return p.copyFrame(r) })
			continue
		}
		if pages+r.pages() > format.FramePages {
			merge()
		}
		r.first, batch, pages = pages, append(batch, r), pages+r.pages()
	}
	merge()
}

func (p *packer) copyFrame(r *relocated) error {
	buffer := format.FrameBuffers.Get()
	defer format.FrameBuffers.Put(buffer)
	done := page.AwaitProcessor(p.ctx) // It ends before the wait for the link.
	stored, err := p.source.Read(p.ctx, r.from.Ref, buffer[:])
	done()
	if err != nil {
		return err
	}
	r.to = new(*r.from)
	r.to.Ref = p.add(stored)
	return nil
}

// mergeFrames makes one frame of the live pages of several.
func (p *packer) mergeFrames(batch []*relocated) error {
	plain, stored, scratch := format.FrameBuffers.Get(), format.FrameBuffers.Get(), format.FrameBuffers.Get()
	defer format.FrameBuffers.Put(plain)
	defer format.FrameBuffers.Put(stored)
	defer format.FrameBuffers.Put(scratch)
	to, merged, done := &format.Frame{}, plain[:0], sync.OnceFunc(page.AwaitProcessor(p.ctx))
	defer done()
	for _, r := range batch {
		content, err := p.source.Read(p.ctx, r.from.Ref, stored[:])
		if err != nil {
			return err
		}
		pages, err := r.from.Decode(content, scratch)
		if err != nil {
			return err
		}
		for live := r.live; live != 0; live &= live - 1 {
			i, hash := bits.TrailingZeros64(live), xxh3.Uint128{}
			if r.from.Hashes != nil {
				hash = r.from.Hashes[i]
			}
			merged, to.Hashes = append(merged, pages[i*page.Size:][:page.Size]...), append(to.Hashes, hash)
		}
		r.to = to
	}
	var encoded []byte
	if err := p.repo.Packs.Compressing(p.ctx, func() { encoded = to.Encode(merged, p.codec, stored) }); err != nil {
		return err
	}
	done()
	to.Ref = p.add(encoded)
	return nil
}
