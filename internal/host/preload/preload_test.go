package preload

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
)

// A saved is a source whose every space has pages that are filled with one byte each.
type saved struct {
	page.Space
	pages map[uint64]byte
	read  uint64
}

type only struct{ *saved }

func (o only) Space(string) page.Space { return o.saved }

func (s *saved) Present() (out page.Ranges) {
	for _, off := range slices.Sorted(maps.Keys(s.pages)) {
		out = out.Append(page.Range{Start: off, End: off + page.Size})
	}
	return out
}

func (s *saved) Load(_ context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	for _, r := range s.Present().Intersect(want) {
		var p []byte
		for off := r.Start; off < r.End; off += page.Size {
			p = append(p, bytes.Repeat([]byte{s.pages[off]}, page.Size)...)
		}
		s.read += r.Len()
		if err := put(p, r.Start); err != nil {
			return err
		}
	}
	return nil
}

func TestACopyGivesEachPageOnceAndThenTakesNoMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func() page.Ranges {
			start := rapid.Uint64Range(0, 1500).Draw(t, "first")
			return page.Ranges{{Start: start * page.Size, End: (start + rapid.Uint64Range(1, 700).Draw(t, "pages")) * page.Size}}
		}
		var c Copy
		from := &saved{pages: map[uint64]byte{}}
		load := func(want page.Ranges) {
			var mu sync.Mutex
			got, lacking, before := map[uint64]int{}, c.Lacks("a", want.Intersect(from.Present())).Len(), from.read
			err := c.Over(only{from}).Space("a").Load(context.Background(), want, func(p []byte, off uint64) error {
				mu.Lock()
				defer mu.Unlock()
				for one := range slices.Chunk(p, page.Size) {
					if got[off]++; bytes.Count(one, []byte{from.pages[off]}) != page.Size {
						got[off]++
					}
					off += page.Size
				}
				return nil
			})
			if err != nil || uint64(len(got))*page.Size != want.Intersect(from.Present()).Len() || from.read-before != lacking {
				t.Fatalf("%d pages came, and %d bytes were fetched for %d: %v", len(got), from.read-before, lacking, err)
			}
			for off, n := range got {
				if n != 1 {
					t.Fatalf("the page at %#x is wrong, or came twice", off)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) {
				changed, value := draw(), rapid.ByteMax(3).Draw(t, "value")
				for off := changed[0].Start; off < changed[0].End; off += page.Size {
					if from.pages[off] = value + byte(off/page.Size); value == 0 {
						delete(from.pages, off)
					}
				}
				c.Discard("a", changed)
			},
			"fill": func(t *rapid.T) {
				if err := c.Fill(context.Background(), "a", from); err != nil || len(c.Lacks("a", from.Present())) > 0 {
					t.Fatal("pages are lacking:", err)
				}
			},
			"load":   func(*rapid.T) { load(draw()) },
			"forget": func(*rapid.T) { c.Retain(nil) },
		})
		if load(page.All()); c.Size() != 0 {
			t.Fatalf("%d bytes are left", c.Size())
		}
	})
}
