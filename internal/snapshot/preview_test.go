package snapshot

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
)

func TestAPreviewHasWhatTheCommitWillHave(t *testing.T) {
	const size = 48
	_, repo, a := newActor(t)
	random, names := rand.New(rand.NewPCG(1, 2)), []string{"x", "y", "borrower"}
	for range 200 {
		for range 4 {
			name, first, n := names[random.IntN(2)], random.Uint64N(size-8), 1+random.Uint64N(8)
			switch random.IntN(8) {
			case 0:
				delete(a.now, name)
			case 1, 2:
				a.discard(name, first, n)
			case 3, 4:
				a.edit(name, first, n, 3, byte(random.IntN(256)))
			default:
				a.write(name, first, n, random.Uint64N(99))
			}
		}
		cut := a.cut()
		lent := span(random.Uint64N(size-8), 8)
		cut.Changes = append(cut.Changes, page.Change{Space: "borrower", Discarded: lent, Borrowed: []page.Loan{{From: "x", Pages: lent}}})
		preview := a.Preview(cut.Changes)
		for _, c := range cut.Changes[:len(cut.Changes)-1] {
			if got, want := a.SizeAfter(c), preview.Space(c.Space).Present().Len(); got != want {
				t.Fatalf("%s will have %d bytes, and not %d", c.Space, want, got)
			}
		}
		u, err := a.Upload(bg, cut)
		must(t, err)
		h, err := a.Commit(bg, u, CommitOptions{})
		must(t, err)
		clear(a.pending)
		committed, err := repo.Packs.Open(bg, h.Latest().Manifest)
		must(t, err)
		for _, name := range names {
			off, length := random.Uint64N(8*page.Size), random.IntN(size*page.Size)
			got, want := bytes.Repeat([]byte{1}, length), make([]byte, 2*size*page.Size)
			must(t, errors.Join(preview.Space(name).Read(bg, got, off), committed.Space(name).Read(bg, want, 0)))
			if !bytes.Equal(got, want[off:][:length]) || !slices.Equal(preview.Space(name).Present(), committed.Space(name).Present()) {
				t.Fatalf("generation %d: the preview of %s differs", h.Generation, name)
			}
		}
	}
	a.write("x", 0, 1, 1)
	preview := a.Preview(a.cut().Changes)
	if preview.Close(); !errors.Is(preview.Space("x").Read(bg, make([]byte, 1), 0), page.ErrOverlayClosed) {
		t.Error("a closed preview reads its cut")
	}
}
