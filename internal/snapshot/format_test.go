package snapshot

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"

	"github.com/stet-run/stet/internal/snapshot/fsck"
)

func TestEveryKeptGenerationMatchesItsModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		_, repo, a := newActor(t)
		saved := map[uint64]model{0: {}}
		name, first, n := rapid.SampledFrom([]string{"x", "y", "z"}), rapid.Uint64Range(0, 150), rapid.Uint64Range(1, 100)
		restart := func(from heads.Owner) {
			h, err := repo.Heads.Takeover(bg, "a", from, heads.Owner{Node: "n", Lease: format.NewID()})
			must(t, err)
			a = resume(t, repo, h, saved[h.Generation])
		}
		largeState := rapid.Bool().Draw(t, "large state")
		commit := func(t *rapid.T) {
			a.largeState = largeState
			saved[a.save(t).Generation] = a.now.clone()
		}
		write := func(t *rapid.T) {
			a.write(name.Draw(t, "space"), first.Draw(t, "first"), n.Draw(t, "n"), rapid.Uint64Range(0, 5).Draw(t, "seed"))
		}
		edit := func(t *rapid.T) {
			parts := rapid.SampledFrom([]uint16{0, 1, 0x8000, 0x0ff0, 0xffff}).Draw(t, "parts")
			a.edit(name.Draw(t, "space"), first.Draw(t, "first"), n.Draw(t, "n"), parts, rapid.ByteMax(2).Draw(t, "value"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"edit":            edit,
			"edit and commit": func(t *rapid.T) { edit(t); commit(t) },
			"patch all": func(t *rapid.T) {
				for space, i := name.Draw(t, "space"), byte(1); i <= 3; i++ {
					a.edit(space, 0, 100, 1<<i, i)
					commit(t)
				}
			},
			"switch format":    func(t *rapid.T) { a.whole = rapid.Bool().Draw(t, "whole") },
			"write":            write,
			"commit":           commit,
			"write and commit": func(t *rapid.T) { write(t); commit(t) },
			"discard":          func(t *rapid.T) { a.discard(name.Draw(t, "space"), first.Draw(t, "first"), n.Draw(t, "n")) },
			"drop":             func(t *rapid.T) { delete(a.now, name.Draw(t, "space")) },
			"abandon":          func(t *rapid.T) { _, err := a.upload(bg); must(t, err) },
			"sweep":            func(t *rapid.T) { must(t, errors.Join(a.Sweep(bg), repo.GC.Sweep(bg, "a"))) },
			"collect":          func(t *rapid.T) { must(t, a.collector().collect(bg)) },
			"shed":             func(t *rapid.T) { must(t, a.shed(bg, nil)) },
			"fail over":        func(*rapid.T) { restart(a.Head().Owner) },
			"roll back": func(t *rapid.T) {
				if a.Head().Generation == 0 {
					t.Skip()
				}
				target := rapid.SampledFrom(a.Head().Kept).Draw(t, "target").Generation
				released, err := repo.Heads.Claim(bg, a.Head(), heads.Owner{}, false)
				must(t, err)
				released.RollbackID = released.NextGeneration() // No two wishes share one.
				h, err := repo.Heads.Rollback(bg, released, target)
				must(t, err)
				if again, err := repo.Heads.Rollback(bg, h, target); err != nil || again.Generation != h.Generation {
					t.Fatalf("a repetition of the rollback to generation %d made %d: %v", h.Generation, again.Generation, err)
				}
				if _, err := repo.Heads.Claim(bg, released, second, false); !errors.Is(err, heads.ErrFenced) {
					t.Fatalf("a claim on an outdated head: %v", err)
				}
				if saved[h.Generation] != nil {
					t.Fatalf("generation %d was used again", h.Generation)
				}
				saved[h.Generation] = saved[target]
				restart(heads.Owner{})
			},
		})
		for _, k := range a.Head().Kept {
			must(t, differs(repo, k.Manifest, saved[k.Generation]))
		}
	})
}

func TestHistoryCostsNeitherStorageNorRestoreRequests(t *testing.T) {
	const size = 2048
	store, repo, a := newActor(t)
	random := rand.New(rand.NewPCG(1, 2))
	a.write("m", 0, size, 1)
	packs := 0 // The most of the second half: they rise and fall.
	for generation := range uint64(2000) {
		for range 12 {
			a.write("m", random.Uint64N(size), 1, 2*generation+3)
			a.edit("m", random.Uint64N(size), 1, 1<<random.UintN(format.PageParts), 1)
		}
		if a.save(t); generation%10 == 9 {
			if must(t, a.Sweep(bg)); generation >= 1000 {
				packs = max(packs, len(keys(t, store, "data/")))
			}
		}
	}
	report, err := fsck.New(repo.Packs, nil).Check(bg, "a")
	must(t, err)
	stored, err := repo.GC.Stored(bg, "a")
	must(t, err)
	if len(report.Problems) > 0 || report.LiveBytes != size*page.Size || uint64(stored) > 3*report.LiveBytes {
		t.Errorf("after 2,000 generations %d bytes are stored: %+v", stored, report)
	}
	if layers := len(a.base.layers); packs > 80 || layers > 5 {
		t.Errorf("%d packs and %d layers", packs, layers)
	}
	headHolds(t, repo, "a", a.now)
}

func TestUnchangedAndZeroPagesAreNotStored(t *testing.T) {
	_, repo, a := newActor(t)
	a.write("m", 0, 100, 1)
	a.save(t)
	a.write("m", 0, 100, 1)
	a.write("m", 100, 100, 0)
	a.write("m", 7, 1, 3)
	u, err := a.upload(bg)
	must(t, err)
	if u.ChangedBytes != page.Size {
		t.Errorf("stored %d bytes for one changed page", u.ChangedBytes)
	}
	must(t, differs(repo, u.ref, a.now))
}

func TestAFlippedBitIsAnErrorAndNeverAWrongPage(t *testing.T) {
	store, repo, a := newActor(t)
	a.write("m", 0, 4, 2)
	h := a.save(t)
	m := a.base.manifest
	for _, ref := range []format.Ref{h.Latest().Manifest, m.State, m.Layers[0], a.base.index["m"][0].Frame.Ref, {Key: "heads/a", Offset: 90}} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			damaged := blobtest.NewMemory()
			for _, key := range keys(t, store, "") {
				data, _, err := store.Get(bg, key)
				must(t, err)
				if key == ref.Key {
					data[ref.Offset+ref.Length/2] ^= 1
				}
				_, err = damaged.Put(bg, key, data, blob.Condition{})
				must(t, err)
			}
			h, err := NewRepo(damaged).Heads.Get(bg, "a")
			if err == nil {
				err = differs(NewRepo(damaged), h.Latest().Manifest, a.now)
			}
			if !errors.Is(err, format.ErrCorrupt) {
				t.Errorf("damage in %+v: got %v", ref, err)
			}
		})
	}
	headHolds(t, repo, "a", a.now)
}

type brokenReader struct{}

func (brokenReader) Read([]byte) (int, error) { return 0, io.ErrUnexpectedEOF }

func TestFilesComeBackWholeOrNotAtAll(t *testing.T) {
	repo := NewRepo(blobtest.NewMemory())
	for _, size := range []int{0, 1, packstore.PartBytes, 9*packstore.PartBytes + 5} {
		id, want := format.NewID(), bytes.Repeat([]byte("0123456"), size/7+1)[:size]
		var got bytes.Buffer
		if repo.Packs.PutSeed(bg, id, io.MultiReader(bytes.NewReader(want), brokenReader{})) == nil || repo.Packs.GetSeed(bg, id, &got) == nil {
			t.Fatalf("an upload that broke after %d bytes counts as a file", size)
		}
		must(t, repo.Packs.PutSeed(bg, id, bytes.NewReader(want)))
		must(t, repo.Packs.GetSeed(bg, id, &got))
		if !bytes.Equal(got.Bytes(), want) {
			t.Fatalf("%d bytes came back as %d others", size, got.Len())
		}
	}
}

func TestACacheSparesReadsAndIsNeverTrusted(t *testing.T) {
	store, repo, a := newActor(t)
	dir := t.TempDir()
	cache := repo.NewCache("a", dir, packstore.OnDisk)
	var h heads.Head
	for i := range uint64(3) {
		a.write("m", i*100, 3000>>i, 2*i+1)
		h = a.save(t)
		_, err := cache.Stock(bg, Unlimited)
		must(t, err)
	}
	store.SetFault(func(blobtest.Op, func() error) error { return blob.ErrNotFound })
	g, err := repo.Packs.WithCache(dir).Open(bg, h.Latest().Manifest)
	must(t, err)
	must(t, g.Space("m").Load(bg, page.All(), func([]byte, uint64) error { return nil }))

	store.SetFault(nil)
	copies, _ := filepath.Glob(dir + "/*")
	if len(copies) < len(g.Manifest.Packs) {
		t.Fatalf("the cache has %d of %d packs", len(copies), len(g.Manifest.Packs))
	}
	for _, path := range copies {
		must(t, os.WriteFile(path, make([]byte, 2*blob.UsualPack), 0o600))
	}
	must(t, differs(repo.WithCache(dir), h.Latest().Manifest, a.now))
}

func TestACacheDropsOldPacksAndKeepsToItsLimit(t *testing.T) {
	_, repo, a := newActor(t)
	dir := t.TempDir()
	cache := repo.NewCache("a", dir, packstore.OnDisk)
	for i := range uint64(4) {
		a.write("m", 0, 500, 2*i+1)
		g, err := repo.Packs.Open(bg, a.save(t).Latest().Manifest)
		must(t, err)
		size, err := cache.Stock(bg, Unlimited)
		must(t, err)
		if files, _ := os.ReadDir(dir); len(files) != len(g.Manifest.Packs) || len(files) > 2 {
			t.Fatalf("after %d generations the cache has %d packs", i+1, len(files))
		}
		if _, err := cache.Stock(bg, size-1); err == nil {
			t.Fatalf("%d bytes fit in fewer", size)
		}
	}
}

func TestTogetherNamesTheLivePagesOfTheSameFrames(t *testing.T) {
	_, _, a := newActor(t)
	a.write("m", 0, 2*format.FramePages, 1)
	a.save(t)
	a.write("m", 3, 1, 3)
	a.write("m", 100, 2, 3)
	a.save(t)
	rewritten := span(3, 1).Union(span(100, 2))
	for first, want := range map[uint64]page.Ranges{3: rewritten, 4: span(0, format.FramePages).Subtract(rewritten), 500: span(500, 1)} {
		if got := a.opened().Space("m").Together(span(first, 1)); !slices.Equal(got, want) {
			t.Errorf("with page %d come %v, want %v", first, got, want)
		}
	}
}

func TestACacheTurnsToANewerGenerationWhenItsOwnIsCollected(t *testing.T) {
	store, repo, a := newActor(t)
	a.write("m", 0, 500, 1)
	old := a.save(t).Latest().Manifest.Key
	var collected atomic.Bool
	store.SetFault(func(op blobtest.Op, do func() error) error {
		if op.Key != old {
			return do()
		}
		if !collected.Swap(true) {
			a.write("m", 0, 500, 3)
			a.save(t)
		}
		return blob.ErrNotFound
	})
	h, _, err := repo.NewCache("a", t.TempDir(), packstore.OnDisk).StockAll(bg)
	if err != nil || h.Generation != 2 {
		t.Errorf("got generation %d and %v, want the second", h.Generation, err)
	}
}
