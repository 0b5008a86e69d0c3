package snapshot

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

func TestSinceNamesEveryPageThatDiffers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		_, repo, a := newActor(t)
		commit := func() (*packstore.Generation, pages) {
			g, err := repo.Packs.Open(bg, a.save(t).Latest().Manifest)
			must(t, err)
			return g, a.now.clone()["x"]
		}
		a.write("x", 0, 300, 1)
		old, then := commit()
		for range rapid.IntRange(1, 6).Draw(t, "commits") {
			first, n := rapid.Uint64Range(0, 150).Draw(t, "first"), rapid.Uint64Range(1, 100).Draw(t, "n")
			switch rapid.IntRange(0, 2).Draw(t, "change") {
			case 0:
				a.write("x", first, n, rapid.Uint64Range(0, 3).Draw(t, "seed"))
			case 1:
				a.edit("x", first, n, 0x8000, rapid.ByteMax(2).Draw(t, "value"))
			default:
				a.discard("x", first, n)
			}
			g, now := commit()
			named := g.Since(old, "x")
			for off := uint64(0); off < 300*page.Size; off += page.Size {
				was, had := then[off]
				is, has := now[off]
				if (!bytes.Equal(content(was), content(is)) || had != has) && !named.Contains(off) {
					t.Fatalf("the page at %#x went from %#x to %#x, and Since gives %x", off, was, is, named)
				}
			}
			if again, err := repo.Packs.Open(bg, a.Head().Latest().Manifest); err != nil || len(again.Since(g, "x")) > 0 {
				t.Fatal("a generation differs from itself:", err)
			}
			if rapid.Bool().Draw(t, "catch up") {
				old, then = g, now
			}
		}
	})
}
