package snapshot

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
)

func TestEitherCodecShrinksAFrameAndGivesItBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pages := sample(rapid.IntRange(1, framePages).Draw(t, "pages")*page.Size, rapid.UintRange(0, 8).Draw(t, "bits"))
		copy(pages, rapid.SliceOfN(rapid.Byte(), 0, 512).Draw(t, "start"))
		for _, codec := range []frameCodec{zstdFrame, minlzFrame} {
			stored := codec(pages, new(frameBuffer))
			if stored == nil || len(stored) > len(pages)*3/4 {
				t.Fatalf("%d bytes became %d", len(pages), len(stored))
			}
			if back, err := decodeFrame(stored, new(frameBuffer)); err != nil || !bytes.Equal(back, pages) {
				t.Fatalf("the pages differ: %v", err)
			}
		}
	})
}

func TestAnImageIsStoredWithZstd(t *testing.T) {
	_, repo, _ := newActor(t)
	e, err := repo.PutImage(bg, "tenant", Image{ID: "id"}, whole(sample(frameBytes, 4)).Changes[0])
	must(t, err)
	g, err := repo.Open(bg, e.Manifest)
	must(t, err)
	ref := g.index["m"][0].frame.Ref
	stored := make([]byte, ref.Length)
	must(t, repo.store.ReadAt(bg, ref.Key, stored, int64(ref.Offset)))
	if _, err := decompress(stored, nil); err != nil {
		t.Errorf("zstd says %v", err)
	}
}
