package volume

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
)

type memoryStorage []byte

func (m memoryStorage) read(p []byte, off uint64) error  { copy(p, m[off:]); return nil }
func (m memoryStorage) write(p []byte, off uint64) error { copy(m[off:], p); return nil }
func (m memoryStorage) free(r page.Range) error {
	copy(m[r.Start:], bytes.Repeat([]byte{0xff}, int(r.Len()))) // never to be read again
	return nil
}

func drawRange(t *rapid.T, blocks, longest uint64) page.Range {
	start := rapid.Uint64Range(0, blocks-1).Draw(t, "start")
	end := rapid.Uint64Range(start+1, min(blocks, start+longest)).Draw(t, "end")
	return page.Range{Start: start * page.Size, End: end * page.Size}
}

func TestBlockSetMatchesRanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const blocks = 3 * chunkBlocks
		var set blockSet
		var want page.Ranges
		for range 30 {
			r := drawRange(t, blocks, rapid.SampledFrom([]uint64{3, 200, blocks}).Draw(t, "longest"))
			if rapid.Bool().Draw(t, "add") {
				set.add(r)
				want = want.Union(page.Ranges{r})
			} else {
				set.remove(r)
				want = want.Subtract(page.Ranges{r})
			}
			r = drawRange(t, blocks, blocks)
			if !slices.Equal(set.ranges(), want) || !slices.Equal(set.within(r), want.Intersect(page.Ranges{r})) {
				t.Fatalf("got %v, want %v", set.ranges(), want)
			}
		}
	})
}

// Whatever the order of writes, discards, fetches, cuts and failed commits, reads see
// the latest content, and a commit leaves exactly what the disk held at its cut.
func TestDiskMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const blocks, size = 70, 70 * page.Size
		// The models have one byte for each block, and 0 for an absent one.
		now, atCut, open := make([]byte, blocks), []byte(nil), false
		of := func(model []byte, r page.Range) []byte { return model[r.Start/page.Size : r.End/page.Size] }
		content := func(model []byte, r page.Range) (p []byte) {
			for _, b := range of(model, r) {
				p = append(p, bytes.Repeat([]byte{b}, page.Size)...)
			}
			return p
		}
		version := byte(0)
		overwrite := func(r page.Range) {
			for i := range of(now, r) {
				version = version%250 + 1
				of(now, r)[i] = version
			}
		}
		present := page.Normalize([]page.Range{drawRange(t, blocks, blocks), drawRange(t, blocks, 5)})
		for _, r := range present {
			overwrite(r)
		}
		base, committed := slices.Clone(now), slices.Clone(now)
		store := make(memoryStorage, 2*size)
		d := newDisk(size, store, present)
		mirrored, sums := present.Intersect(page.Ranges{drawRange(t, blocks, blocks)}), blockSums{}
		for _, r := range mirrored {
			copy(store[r.Start:], content(base, r))
			sums.note(content(base, r), r.Start)
		}
		store[drawRange(t, blocks, 1).Start]++ // damage
		d.useMirror(mirrored, sums)
		var l layout
		ok := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				r := drawRange(t, blocks, 40)
				overwrite(r)
				ok(d.write(content(now, r), r.Start))
			},
			"discard": func(t *rapid.T) {
				r := drawRange(t, blocks, 40)
				clear(of(now, r))
				ok(d.discard(r))
			},
			"read": func(t *rapid.T) {
				r := drawRange(t, blocks, blocks)
				p := bytes.Repeat([]byte{0xfe}, int(r.Len()))
				err := d.read(p, r.Start)
				if errors.Is(err, errRemote) {
					err = errors.Join(d.fill(content(base, r), r.Start), d.read(p, r.Start))
				}
				ok(err)
				if !bytes.Equal(p, content(now, r)) {
					t.Fatal("read other content")
				}
			},
			"check the mirror": func(*rapid.T) { ok(d.checkMirror()) },
			"cut": func(*rapid.T) {
				ok(d.mark())
				atCut, open, l = slices.Clone(now), true, layout{}
			},
			"layout": func(t *rapid.T) {
				if !open {
					t.Skip()
				}
				var err error
				l, err = d.layout()
				ok(err)
			},
			"upload": func(t *rapid.T) {
				if l.Written == nil && l.Discarded == nil {
					t.Skip()
				}
				next := slices.Clone(committed)
				for _, r := range l.Discarded {
					clear(of(next, r))
				}
				for _, r := range l.Written {
					p := make([]byte, r.Len())
					ok(l.readCut(store, size, p, r.Start))
					for i := range of(next, r) {
						of(next, r)[i] = p[i*page.Size]
					}
				}
				if !bytes.Equal(next, atCut) {
					t.Fatalf("saved %v, want %v", next, atCut)
				}
				// A commit can land although the worker never learns of it.
				landed := rapid.Bool().Draw(t, "landed")
				if landed {
					committed = next
				}
				ok(d.release(landed && rapid.Bool().Draw(t, "acknowledged")))
				open, l = false, layout{}
			},
		})
	})
}

// A pages is a space in memory, whose present pages are filled with one byte each.
type pages map[uint64]byte

func (pages) Together(want page.Ranges) page.Ranges { return want }

func (s pages) Present() (present page.Ranges) {
	for off := range s {
		present = present.Union(page.Ranges{{Start: off, End: off + page.Size}})
	}
	return present
}

func (pages) Read(context.Context, []byte, uint64) error { return errors.ErrUnsupported }

func (s pages) Load(_ context.Context, want page.Ranges, put func([]byte, uint64) error) (err error) {
	for off, fill := range s {
		if want.Contains(off) {
			err = errors.Join(err, put(bytes.Repeat([]byte{fill}, page.Size), off))
		}
	}
	return err
}

func TestAnImageNeverShowsThroughWhatWasWrittenOrDiscarded(t *testing.T) {
	const blocks = 8
	rapid.Check(t, func(t *rapid.T) {
		image, own, want := pages{}, pages{}, make([]byte, blocks*page.Size)
		for _, n := range rapid.SliceOf(rapid.Uint64Range(0, blocks-1)).Draw(t, "image") {
			image[n*page.Size] = 0xff
			copy(want[n*page.Size:], bytes.Repeat([]byte{0xff}, page.Size))
		}
		for life := range byte(4) {
			base, store := NewOnImage(own, image), make(memoryStorage, 2*len(want))
			f := &fetcher{image: image.Present(), shown: base.shown, disk: newDisk(uint64(len(want)), store, base.Present())}
			got := make([]byte, len(want))
			if err := base.Read(t.Context(), got, 0); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("life %d begins with other content: %v", life, err)
			}
			if eager := f.eager(page.Range{End: f.disk.size}); eager.Len() != own.Present().Len() {
				t.Fatalf("%v is loaded unasked", eager)
			}
			written, discarded := drawRange(t, blocks, 3), drawRange(t, blocks, 3)
			copy(part(want, 0, written), bytes.Repeat([]byte{life + 1}, len(want)))
			err := errors.Join(f.disk.write(part(want, 0, written), written.Start), f.disk.discard(discarded))
			if rapid.Bool().Draw(t, "those changes are committed, and all generations lost") {
				for _, r := range own.Present() {
					err = errors.Join(err, f.disk.fill(part(got, 0, r), r.Start))
				}
				own, f.disk.since = pages{}, changes{}
				f.disk.resave()
			}
			err = errors.Join(err, f.disk.mark())
			clear(part(want, 0, discarded))
			l, layoutErr := f.disk.layout()
			f.coverImage(&l)
			change := withZeros(page.Change{Written: l.Written, Data: bytes.NewReader(store)}, l.Zeroed)
			for off := uint64(0); off < f.disk.size; off += page.Size {
				if change.Written.Contains(off) {
					_, _ = change.Data.ReadAt(got[:page.Size], int64(off))
					own[off] = got[0]
				} else if l.Discarded.Contains(off) {
					delete(own, off)
				}
			}
			if err := errors.Join(err, layoutErr); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// stuckStorage holds each write until it is told to go on.
type stuckStorage struct {
	memoryStorage
	entered, goOn chan struct{}
}

func (s stuckStorage) write(p []byte, off uint64) error {
	s.entered <- struct{}{}
	<-s.goOn
	return s.memoryStorage.write(p, off)
}

func TestAReadDoesNotWaitForAWrite(t *testing.T) {
	store := stuckStorage{make(memoryStorage, 4*page.Size), make(chan struct{}), make(chan struct{})}
	d, written := newDisk(2*page.Size, store, nil), make(chan error)
	ones, got := bytes.Repeat([]byte{1}, page.Size), make([]byte, page.Size)
	go func() { written <- errors.Join(d.write(ones, 0), d.mark(), d.write(make([]byte, page.Size), 0)) }()
	<-store.entered
	store.goOn <- struct{}{}
	<-store.entered
	if check(t, d.read(got, 0)); !bytes.Equal(got, ones) {
		t.Error("a block that is being moved to its other slot reads as neither its old content nor its new")
	}
	close(store.goOn)
	check(t, <-written)
}
