package snapshot

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/images"
)

func TestEitherCodecShrinksAFrameAndGivesItBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pages := sample(rapid.IntRange(1, format.FramePages).Draw(t, "pages")*page.Size, rapid.UintRange(0, 8).Draw(t, "bits"))
		copy(pages, rapid.SliceOfN(rapid.Byte(), 0, 512).Draw(t, "start"))
		for _, codec := range []format.Codec{format.Zstd, format.MinLZ} {
			var f format.Frame
			stored := f.Encode(pages, codec, new(format.FrameBuffer))
			if f.Codec != codec || len(stored) > len(pages)*3/4 {
				t.Fatalf("%d bytes became %d", len(pages), len(stored))
			}
			for _, f.Codec = range []format.Codec{codec, format.Unnamed} {
				if back, err := f.Decode(stored, new(format.FrameBuffer)); err != nil || !bytes.Equal(back, pages) {
					t.Fatalf("the pages differ: %v", err)
				}
			}
		}
	})
}

func TestAnImageIsStoredWithZstd(t *testing.T) {
	_, repo, _ := newActor(t)
	e, err := repo.PutImage(bg, "tenant", images.Image{ID: "id"}, whole(sample(format.FrameBytes, 4)).Changes[0])
	must(t, err)
	g, err := repo.Packs.Open(bg, e.Manifest)
	must(t, err)
	ref := g.Index["m"][0].Frame.Ref
	stored := make([]byte, ref.Length)
	must(t, repo.store.ReadAt(bg, ref.Key, stored, int64(ref.Offset)))
	decoder, _ := zstd.NewReader(nil)
	defer decoder.Close()
	if _, err := decoder.DecodeAll(stored, nil); err != nil {
		t.Errorf("zstd says %v", err)
	}
}

func TestFramesNameTheirCodecs(t *testing.T) {
	_, repo, a := newActor(t)
	a.write("text", 0, 4, 2)
	a.write("noise", 0, 1, 1)
	g, err := repo.Packs.Open(bg, a.save(t).Latest().Manifest)
	if must(t, err); g.Manifest.Version != 5 {
		t.Errorf("the stamp is %d", g.Manifest.Version)
	}
	for space, want := range map[string]format.Codec{"text": format.MinLZ, "noise": format.Raw} {
		if got := g.Index[space][0].Frame.Codec; got != want {
			t.Errorf("%s has codec %d, not %d", space, got, want)
		}
	}
	headHolds(t, repo, "a", a.now)
}
