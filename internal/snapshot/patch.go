package snapshot

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
)

// A page that has changed only a little is stored as a patch: the parts in which it differs
// from its base, which is the version last stored whole. A new patch replaces the old one,
// so no page ever lies in more than two frames.
//
// The patches of a space are the pages of a second space, at the same offsets. So they are
// packed, indexed, compacted and collected like any others.
const (
	partSize  = 256
	pageParts = page.Size / partSize
	// A page that differs in more than mostParts is stored whole, and becomes the base.
	mostParts = pageParts / 2
	// A patch is a mask of its parts and a checksum of the patched page, then the parts, then zeros.
	patchHeader = 2 + 4

	patchPrefix = "patch/"
)

func isPatches(name string) bool { return strings.HasPrefix(name, patchPrefix) }

// makePatch fills the page dst with the parts of content that are in mask.
func makePatch(dst, content []byte, mask uint16) {
	patch := binary.LittleEndian.AppendUint16(dst[:0], mask)
	patch = binary.LittleEndian.AppendUint32(patch, uint32(xxh3.Hash(content)))
	for ; mask != 0; mask &= mask - 1 {
		patch = append(patch, content[bits.TrailingZeros16(mask)*partSize:][:partSize]...)
	}
	clear(dst[len(patch):])
}

// trimPatch returns a stored patch without its padding.
func trimPatch(stored []byte) ([]byte, error) {
	parts := bits.OnesCount16(binary.LittleEndian.Uint16(stored))
	if parts == pageParts {
		return nil, fmt.Errorf("%w: a patch is larger than its page", ErrCorrupt)
	}
	return stored[:patchHeader+parts*partSize], nil
}

// applyPatch turns a base into its page, and reports whether that has the right checksum.
// Precondition: the patch comes from trimPatch.
func applyPatch(base, patch []byte) bool {
	parts := patch[patchHeader:]
	for mask := binary.LittleEndian.Uint16(patch); mask != 0; mask &= mask - 1 {
		parts = parts[copy(base[bits.TrailingZeros16(mask)*partSize:][:partSize], parts):]
	}
	return uint32(xxh3.Hash(base)) == binary.LittleEndian.Uint32(patch[2:])
}

// A load holds the patches of at most patchWindow bytes of pages at once.
const patchWindow = 64 << 20

// A patchedSpace is a space as its users see it: its bases under their patches.
type patchedSpace struct {
	framedSpace
	patches space
}

func (s patchedSpace) Read(ctx context.Context, p []byte, off uint64) error {
	clear(p)
	return s.Load(ctx, page.Ranges{{Start: off, End: off + uint64(len(p))}}, func(data []byte, at uint64) error {
		copy(p[at-off:], data)
		return nil
	})
}

func (s patchedSpace) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	patches := s.patches.extents.within(want)
	for len(patches) > 0 {
		n := patches.prefix(patchWindow)
		window := page.All()
		if n < len(patches) {
			window = page.Ranges{{End: patches[n].Start}}
		}
		if err := s.loadWindow(ctx, want.Intersect(window), patches[:n], put); err != nil {
			return err
		}
		want, patches = want.Subtract(window), patches[n:]
	}
	return s.space.Load(ctx, want, put)
}

// loadWindow fetches the wanted bases and their patches at the same time.
func (s patchedSpace) loadWindow(ctx context.Context, want page.Ranges, patches extents, put func([]byte, uint64) error) error {
	patched := patches.ranges()
	if s.extents.within(patched).ranges().Len() != patched.Len() {
		return fmt.Errorf("%w: a patch has no page", ErrCorrupt)
	}
	fetched := make(chan struct{})
	var found map[uint64][]byte
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		if found, err = s.fetchPatches(ctx, patched); err == nil {
			close(fetched)
		}
		return err
	})
	group.Go(func() error {
		return s.space.Load(ctx, want, func(bases []byte, off uint64) error {
			if next := patches.from(off); len(next) == 0 || next[0].Start >= off+uint64(len(bases)) {
				return put(bases, off)
			}
			select {
			case <-fetched:
			case <-ctx.Done():
				return ctx.Err()
			}
			buffer := frameBuffers.Get()
			defer frameBuffers.Put(buffer)
			pages := append(buffer[:0], bases...)
			for i := uint64(0); i < uint64(len(pages)); i += page.Size {
				if patch := found[off+i]; patch != nil && !applyPatch(pages[i:][:page.Size], patch) {
					return fmt.Errorf("%w: the patch at %#x does not fit its page", ErrCorrupt, off+i)
				}
			}
			return put(pages, off)
		})
	})
	return group.Wait()
}

func (s patchedSpace) fetchPatches(ctx context.Context, want page.Ranges) (map[uint64][]byte, error) {
	var mu sync.Mutex
	found := make(map[uint64][]byte, want.Len()/page.Size)
	return found, s.patches.Load(ctx, want, func(stored []byte, off uint64) error {
		for i := uint64(0); i < uint64(len(stored)); i += page.Size {
			patch, err := trimPatch(stored[i:])
			if err != nil {
				return err
			}
			patch = slices.Clone(patch)
			mu.Lock()
			found[off+i] = patch
			mu.Unlock()
		}
		return nil
	})
}
