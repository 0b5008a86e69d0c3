package format

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestADeltaGivesItsStringAndFollowsTheEdits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var base []byte
		for i := range rapid.IntRange(0, 2000).Draw(t, "entries") {
			base = fmt.Appendf(base, "{a long part that all the entries have in common, start: %d}", i*4096)
		}
		p, edits := slices.Clone(base), rapid.IntRange(0, 10).Draw(t, "edits")
		for range edits {
			at := rapid.IntRange(0, len(p)).Draw(t, "at")
			p = slices.Replace(p, at, min(len(p), at+rapid.IntRange(0, 200).Draw(t, "removed")), rapid.SliceOfN(rapid.Byte(), 0, 50).Draw(t, "added")...)
		}
		d := NewDiffer(base).Diff(p)
		if got, err := d.Apply(base); err != nil || !bytes.Equal(got, p) {
			t.Fatalf("it gives another string: %v", err)
		}
		if size := len(d.Literals) + len(d.Steps); size > 400*(edits+1) {
			t.Fatalf("%d edits take %d", edits, size)
		}
		d.Steps[rapid.IntRange(0, len(d.Steps)-1).Draw(t, "step")] = rapid.Uint64().Draw(t, "damage")
		if got, err := d.Apply(base); !errors.Is(err, ErrCorrupt) && !bytes.Equal(got, p) {
			t.Fatal("damage went unnoticed")
		}
	})
}
