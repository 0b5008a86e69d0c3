package format

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
)

func FuzzLayer(f *testing.F) {
	stored := &Frame{Ref: Ref{Key: "pack", Length: 100}, Pages: 64, Codec: MinLZ}
	seed, _ := encoding.Marshal(Index{
		"m": {{Range: page.Range{Start: 3 * page.Size, End: 67 * page.Size}, Frame: stored}},
		"n": {{Range: page.Range{End: 2 * page.Size}, Frame: Zeros}},
	}.Columns())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var stored StoredLayer
		if decoding.Unmarshal(data, &stored) != nil {
			return
		}
		x, err := stored.Index()
		if err != nil {
			return
		}
		for _, s := range (Index{}).Under(x, true) {
			var end uint64
			for _, e := range s {
				if e.Start < end || e.End <= e.Start || e.Frame.Stored() && e.Skip+e.Len() > uint64(e.Frame.Pages)*page.Size {
					t.Fatalf("accepted %+v", e)
				}
				end = e.End
			}
		}
	})
}

func FuzzPatch(f *testing.F) {
	base, seed := make([]byte, page.Size), make([]byte, page.Size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(base)
	edited := bytes.Clone(base)
	for _, part := range []int{8, 10, 13, 15} {
		edited[part*PartSize+part] += 7
	}
	MakePatch(seed, edited, 0xff00)
	f.Add(seed)
	f.Add([]byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		stored, got := make([]byte, page.Size), bytes.Clone(base)
		copy(stored, data)
		patch, err := TrimPatch(stored)
		if err != nil {
			if !errors.Is(err, ErrCorrupt) {
				t.Fatalf("unclassified error: %v", err)
			}
			return
		}
		if fits := ApplyPatch(got, patch); bytes.Equal(patch[2:patchHeader], seed[2:patchHeader]) && fits != bytes.Equal(got, edited) {
			t.Fatalf("the patch %x fits: %v", patch, fits)
		}
	})
}

func TestALayerIsRefusedForWhatItsFramesName(t *testing.T) {
	for want, frame := range map[string]Frame{"has codec 9": {Codec: 9}, "encrypted with key 2a": {Codec: Raw, Ref: Ref{KeyID: 42}}} {
		frame.Ref, frame.Pages = Ref{Key: "pack", Length: page.Size + 16, KeyID: frame.KeyID}, 1
		record, _ := EncodeRecord(Index{"m": {{Range: page.Range{End: page.Size}, Frame: &frame}}}.Columns())
		var stored StoredLayer
		if err := DecodeRecord(record, &stored); err != nil {
			t.Fatal(err)
		}
		if _, err := stored.Index(); !errors.Is(err, ErrUnknown) || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), want) {
			t.Errorf("a frame that %s gives %v", want, err)
		}
		stored.Codecs = append(stored.Codecs, Raw)
		if _, err := stored.Index(); !errors.Is(err, ErrCorrupt) {
			t.Errorf("a codec without a frame gives %v", err)
		}
	}
}
