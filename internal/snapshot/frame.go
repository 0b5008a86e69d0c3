package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// An input is where the pages of one space come from, and what they replace.
type input struct {
	name string
	data io.ReaderAt
	// bases and patches are as the last generation has them.
	bases, patches format.Extents
	// prints is nil if every page is to be stored whole.
	prints *prints
	// emptied has the packs that the cut is to do without. It may be nil.
	emptied map[string]bool
}

// A framer gathers pages of one space, in the order of their offsets, into one frame.
type framer struct {
	name    string
	old     format.Extents
	emptied map[string]bool
	changed format.Extents
	frame   *format.Frame
	plain   *format.FrameBuffer
	// moved counts the bytes of the frame's pages that have not changed.
	moved uint64
}

func newFramer(name string, old format.Extents, emptied map[string]bool) *framer {
	return &framer{name: name, old: old, emptied: emptied, frame: &format.Frame{}, plain: format.FrameBuffers.Get()}
}

func (f *framer) size() uint64 { return uint64(len(f.frame.Hashes)) * page.Size }

// free returns the part of the frame's buffer that is not taken yet.
func (f *framer) free() []byte { return f.plain[f.size():format.FrameBytes] }

// was returns the frame that had a page, and the page's hash if that is known.
func (f *framer) was(off uint64) (*format.Frame, xxh3.Uint128) {
	if f.old = f.old.From(off); len(f.old) == 0 || f.old[0].Start > off {
		return format.Absent, xxh3.Uint128{}
	}
	e := f.old[0]
	if e.Frame.Hashes == nil {
		return e.Frame, xxh3.Uint128{}
	}
	return e.Frame, e.Frame.Hashes[(e.Skip+off-e.Start)/page.Size]
}

// mark makes a page absent or zeros, unless it is so already.
func (f *framer) mark(off uint64, as *format.Frame) {
	if was, _ := f.was(off); was != as {
		f.changed = f.changed.Append(format.Extent{Range: page.Range{Start: off, End: off + page.Size}, Frame: as})
	}
}

// store adds a page to the frame, unless it is unchanged and may stay where it is. The content may lie in what is free.
// To take an unchanged page from the cut spares reading, decrypting and decoding its old frame, most of which is dead.
func (f *framer) store(off uint64, content []byte, hash xxh3.Uint128) {
	if in, was := f.was(off); was == hash {
		if !f.emptied[in.Key] {
			return
		}
		f.moved += page.Size
	}
	f.changed = f.changed.Append(format.Extent{Range: page.Range{Start: off, End: off + page.Size}, Frame: f.frame, Skip: f.size()})
	copy(f.free(), content)
	f.frame.Hashes = append(f.frame.Hashes, hash)
}

// addFrame stores up to a frame's worth of pages: each as nothing, zeros, a patch or whole.
func (p *packer) addFrame(in input, ranges page.Ranges) error {
	bases, patches := newFramer(in.name, in.bases, in.emptied), newFramer(format.PatchPrefix+in.name, in.patches, in.emptied)
	defer format.FrameBuffers.Put(bases.plain)
	defer format.FrameBuffers.Put(patches.plain)
	for _, r := range ranges {
		read := bases.free()[:r.Len()]
		if n, err := in.data.ReadAt(read, int64(r.Start)); n < len(read) {
			return fmt.Errorf("read %s at %#x: %w", in.name, r.Start, err)
		}
		for off := r.Start; off < r.End; off += page.Size {
			in.file(off, read[off-r.Start:][:page.Size], bases, patches)
		}
	}
	return errors.Join(p.seal(bases), p.seal(patches))
}

// file decides how one page is stored.
func (in input) file(off uint64, content []byte, bases, patches *framer) {
	if bytes.Equal(content, format.ZeroFrame[:page.Size]) {
		bases.mark(off, format.Zeros)
		patches.mark(off, format.Absent)
		return
	}
	hash := xxh3.Hash128(content)
	// Only a page that is rewritten gets a print, so data that is written once costs no memory.
	if was, base := bases.was(off); in.prints != nil && was.Stored() && hash != base {
		if mask := in.prints.differing(off, content, hash, base); mask != 0 {
			patch := patches.free()[:page.Size]
			format.MakePatch(patch, content, mask)
			patches.store(off, patch, xxh3.Hash128(patch))
			return
		}
	}
	bases.store(off, content, hash)
	patches.mark(off, format.Absent)
}

// seal compresses a framer's frame into the open pack, and notes where its pages are.
func (p *packer) seal(f *framer) error {
	size := f.size()
	if size > 0 {
		packed := format.FrameBuffers.Get()
		defer format.FrameBuffers.Put(packed)
		var stored []byte
		if err := p.repo.Packs.Compressing(p.ctx, func() { stored = f.frame.Encode(f.plain[:size], p.codec, packed) }); err != nil {
			return err
		}
		f.frame.Ref = p.add(stored)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.written[f.name] = append(p.written[f.name], f.changed...)
	p.stats.ChangedBytes += size - f.moved
	return nil
}
