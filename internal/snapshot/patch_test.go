package snapshot

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// rewritten returns an actor whose n pages do not compress, and have their prints.
func rewritten(t failer, n uint64) (*Repo, *instance) {
	_, repo, a := newActor(t)
	for seed := range uint64(2) {
		for i := range n {
			a.write("m", i, 1, 1)
			a.now["m"][i*page.Size] = 4*i + 2*seed + 1
		}
		a.save(t)
	}
	return repo, a
}

func (a *instance) cost(t failer) uint64 {
	u, err := a.upload(bg)
	must(t, err)
	a.save(t)
	return u.StoredBytes
}

func (a *instance) hasPatches() bool { return len(a.base.index[format.PatchPrefix+"m"]) > 0 }

func TestASmallChangeCostsItsPartsUntilThePageIsWorthStoringWhole(t *testing.T) {
	const n, records = 100, 2000
	repo, a := rewritten(t, n)
	for i, step := range []struct {
		flip    uint16
		parts   uint64
		patched bool
	}{{1, 1, true}, {0, 0, true}, {6, 3, true}, {7, 0, false}, {0xff, 8, true}, {0x100, format.PageParts, false}} {
		a.edit("m", 0, n, step.flip, 1)
		if cost, want := a.cost(t), n*step.parts*format.PartSize; cost < want || cost > want+want/8+records {
			t.Errorf("step %d stored %d bytes, want about %d", i, cost, want)
		}
		if got := a.hasPatches(); got != step.patched {
			t.Errorf("step %d has patches: %v", i, got)
		}
		if h := headHolds(t, repo, "a", a.now); h.Version != version.Head.Stamp(version.Oldest) {
			t.Errorf("the head has format %d, which older controllers cannot read", h.Version)
		}
	}
}

func TestNothingIsPatchedUntilThatIsAllowed(t *testing.T) {
	_, a := rewritten(t, 10)
	a.whole = true
	a.edit("m", 0, 10, 1, 1)
	if a.save(t); a.hasPatches() {
		t.Error("it wrote patches")
	}
}

func TestPatchedPagesLoadAcrossWindows(t *testing.T) {
	data := sample(packstore.PatchWindow+format.FrameBytes, 1)
	_, _, a := newActor(t)
	for range 3 {
		for off := 0; off < len(data); off += page.Size {
			data[off]++
		}
		cut := whole(data)
		cut.Patchable = plenty
		u, err := a.Upload(bg, cut)
		must(t, err)
		_, err = a.Commit(bg, u, CommitOptions{})
		must(t, err)
	}
	got := make([]byte, len(data))
	must(t, a.opened().Space("m").Read(bg, got, 0))
	if patched := a.base.index["patch/m"].Ranges().Len(); patched != uint64(len(data)) || !bytes.Equal(got, data) {
		t.Errorf("%d bytes are patched, and the content is right: %v", patched, bytes.Equal(got, data))
	}
}

func TestAPatchOnAnotherBaseIsAnError(t *testing.T) {
	_, a := rewritten(t, 2)
	a.edit("m", 0, 2, 1, 1)
	a.save(t)
	base := a.base.index["m"][0]
	swapped := format.Extents{{Range: span(0, 1)[0], Frame: base.Frame, Skip: page.Size}, {Range: span(1, 1)[0], Frame: base.Frame, Skip: 0}}
	for _, bases := range []format.Extents{swapped, nil} {
		a.base.index["m"] = bases
		if err := a.opened().Space("m").Read(bg, make([]byte, page.Size), 0); !errors.Is(err, format.ErrCorrupt) {
			t.Errorf("on %v: got %v", bases, err)
		}
	}
}

func TestPrintsAreKeptOnlyWherePatchesPay(t *testing.T) {
	const n = 256 * blockPages
	_, a := rewritten(t, n)
	for i, step := range []struct {
		flip        uint16
		least, most int
	}{{1, 256, 256}, {0xfff0, 1, 32}, {1, 1, 32}, {0, 1, 32}, {2, 256, 256}} {
		a.edit("m", 0, n, step.flip, 1)
		if a.save(t); len(a.prints["m"].blocks) < step.least || len(a.prints["m"].blocks) > step.most {
			t.Errorf("step %d keeps %d blocks, want %d to %d", i, len(a.prints["m"].blocks), step.least, step.most)
		}
	}
	a.discard("m", 0, n)
	if a.save(t); len(a.prints["m"].blocks) > 0 || len(a.base.index) > 0 {
		t.Errorf("an empty space keeps %d blocks and %v", len(a.prints["m"].blocks), a.base.index)
	}
}
