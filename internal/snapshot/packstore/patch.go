package packstore

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A load holds the patches of at most patchWindow bytes of pages at once.
const PatchWindow = 64 << 20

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
	patches := s.patches.extents.Within(want)
	for len(patches) > 0 {
		n := patches.Prefix(PatchWindow)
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
func (s patchedSpace) loadWindow(ctx context.Context, want page.Ranges, patches format.Extents, put func([]byte, uint64) error) error {
	patched := patches.Ranges()
	if s.extents.Within(patched).Ranges().Len() != patched.Len() {
		return fmt.Errorf("%w: a patch has no page", format.ErrCorrupt)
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
			if next := patches.From(off); len(next) == 0 || next[0].Start >= off+uint64(len(bases)) {
				return put(bases, off)
			}
			select {
			case <-fetched:
			case <-ctx.Done():
				return ctx.Err()
			}
			buffer := format.FrameBuffers.Get()
			defer format.FrameBuffers.Put(buffer)
			pages := append(buffer[:0], bases...)
			for i := uint64(0); i < uint64(len(pages)); i += page.Size {
				if patch := found[off+i]; patch != nil && !format.ApplyPatch(pages[i:][:page.Size], patch) {
					return fmt.Errorf("%w: the patch at %#x does not fit its page", format.ErrCorrupt, off+i)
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
	// The bases wait for these, and keep their turns meanwhile.
	return found, s.patches.Load(page.WithProcessors(page.WithTurns(ctx, nil), nil), want, func(stored []byte, off uint64) error {
		for i := uint64(0); i < uint64(len(stored)); i += page.Size {
			patch, err := format.TrimPatch(stored[i:])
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
