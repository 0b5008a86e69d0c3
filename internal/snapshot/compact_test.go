package snapshot

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A compaction may begin, fail or end at any point of the commits, discards and collection around it.
func TestCompactionBesideCommitsBringsBackNoOldPage(t *testing.T) {
	const size = 1024
	for seed := range uint64(4) {
		_, repo, a := newActor(t)
		random := rand.New(rand.NewPCG(seed, 0))
		a.write("m", 0, size, 1)
		var background sync.WaitGroup
		var adopted int
		for generation := range uint64(300) {
			a.write("m", random.Uint64N(size), 1+random.Uint64N(40), 2*generation+3)
			a.edit("m", random.Uint64N(size), 8, 1<<random.UintN(format.PageParts), 1)
			a.discard("m", random.Uint64N(size), 2)
			if a.Wasteful() {
				background.Go(func() { _, _ = a.Compact(bg) }) // Its victims may be collected first.
			}
			u, err := a.upload(bg)
			must(t, err)
			if random.IntN(2) == 0 {
				background.Wait()
			}
			if random.IntN(8) == 0 {
				continue
			}
			_, err = a.Commit(bg, u, CommitOptions{})
			must(t, errors.Join(err, a.shed(bg, nil), a.collector().collect(bg), a.Sweep(bg)))
			if clear(a.pending); u.compaction != nil {
				adopted++
				headHolds(t, repo, "a", a.now)
			}
		}
		background.Wait()
		a.save(t)
		if headHolds(t, repo, "a", a.now); adopted < 3 {
			t.Errorf("seed %d: only %d compactions", seed, adopted)
		}
	}
}

func TestOnlyPagesBeyondAnActorsGreatestSizeCountAsGrowth(t *testing.T) {
	_, _, a := newActor(t)
	grown := func() float64 {
		u, err := a.upload(bg)
		must(t, err)
		_, err = a.Commit(bg, u, CommitOptions{})
		must(t, err)
		clear(a.pending)
		if u.StoredBytes < page.Size {
			return 0
		}
		return float64(u.GrownBytes) / float64(u.StoredBytes)
	}
	a.write("m", 0, 500, 1)
	first := grown()
	a.discard("m", 0, 500)
	grown()
	a.write("m", 1000, 500, 3)
	if again := grown(); first < 0.9 || again > 0.1 {
		t.Errorf("%.2f of the first upload was growth, and %.2f of one that took its place", first, again)
	}
}

func TestAnActorThatOnlyAppendsKeepsFewPacks(t *testing.T) {
	for _, size := range []int64{20 << 10, 200 << 10} {
		g := &baseline{manifest: format.Manifest{Packs: map[string]format.PackInfo{}}, weight: format.Weight{Packs: map[string]int64{}}}
		add := func(size int64) {
			g.manifest.Generation++
			key := fmt.Sprint(g.manifest.Generation)
			g.manifest.Packs[key], g.weight.Packs[key] = format.PackInfo{Size: uint64(size), Generation: g.manifest.Generation}, size
		}
		for range 1500 {
			add(size)
			var moved int64
			for key := range g.victims(false) {
				moved += g.weight.Packs[key]
				delete(g.weight.Packs, key)
				delete(g.manifest.Packs, key)
			}
			for ; moved > 0; moved -= blob.UsualPack {
				add(min(moved, blob.UsualPack))
			}
		}
		if n := len(g.manifest.Packs); n > 900 {
			t.Errorf("appending %d bytes each time left %d packs", size, n)
		}
	}
}
