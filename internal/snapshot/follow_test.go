package snapshot

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

func TestAFollowerFetchesEachPackOnceAndRestoresWithoutTheStore(t *testing.T) {
	store, repo, a := newActor(t)
	dir := t.TempDir()
	cache := repo.NewCache("a", dir, packstore.OnDisk)
	upTo := func(limit uint64) func(uint64) uint64 { return func(uint64) uint64 { return limit } }
	for i := range uint64(6) {
		a.write("m", i%3*100, 3000>>(i%3), 2*i+1)
		ref := a.save(t).Latest().Manifest
		size, fetched, err := cache.Follow(bg, upTo(Unlimited))
		must(t, err)
		if _, again, err := cache.Follow(bg, upTo(size)); fetched == 0 || again != 0 || err != nil {
			t.Fatalf("it fetched %d bytes, and then %d: %v", fetched, again, err)
		}
		if _, _, err := cache.Follow(bg, upTo(size-1)); !errors.Is(err, packstore.ErrTooLarge) {
			t.Fatalf("%d bytes fit in fewer: %v", size, err)
		}

		store.SetFault(func(blobtest.Op, func() error) error { return blob.ErrNotFound })
		must(t, differs(repo.WithCache(dir), ref, a.now))
		g, err := repo.Packs.WithCache(dir).Open(bg, ref)
		must(t, err)
		if files, _ := os.ReadDir(dir); len(files) != len(g.Manifest.Packs) {
			t.Fatalf("the cache has %d packs of %d", len(files), len(g.Manifest.Packs))
		}
		store.SetFault(nil)
	}
	// A copy that has fallen behind still serves.
	a.write("m", 50, 500, 99)
	must(t, differs(repo.WithCache(dir), a.save(t).Latest().Manifest, a.now))
}

func TestAFollowerDropsTheSentPacksOfSupersededGenerations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, repo, a := newActor(t)
		dir := t.TempDir()
		cache := repo.NewCache("a", dir, packstore.OnDisk)
		for i := range uint64(10) {
			a.write("m", 0, 200, 2*i+1)
			cut := a.cut()
			cut.Defer, cut.Beside = false, func(_ context.Context, key string, pack []byte) { must(t, cache.Add(key, pack)) }
			u, err := a.Upload(bg, cut)
			must(t, err)
			_, err = a.Commit(bg, u, CommitOptions{})
			must(t, err)
			size, _, err := cache.Follow(bg, func(uint64) uint64 { return Unlimited })
			if must(t, err); sizeOfDir(t, dir) > 3*int64(size) {
				t.Fatalf("the copy has %d bytes, for a generation of %d", sizeOfDir(t, dir), size)
			}
			time.Sleep(4 * time.Second)
		}
	})
}

func TestAProvisionalCutCanBeMirroredThoughItsBaseDoesNotFit(t *testing.T) {
	p := newPair(t)
	p.write("m", 0, 10, 3)
	offer := p.spoolCut()
	p.deliver(offer)
	if _, _, err := p.follower.Follow(bg, func(uint64) uint64 { return 1 }); !errors.Is(err, packstore.ErrTooLarge) {
		t.Fatalf("following ends with %v", err)
	}
	if g, err := p.follower.Latest(bg); g == nil || !g.Manifest.CutAt.Equal(offer.CutAt) {
		t.Errorf("the cut is not opened: %v", err)
	}
}

func TestAFollowerWithoutRoomForAGenerationStillDropsSupersededPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, repo, a := newActor(t)
		dir := t.TempDir()
		cache := repo.NewCache("a", dir, packstore.OnDisk)
		for i := range uint64(10) {
			a.write("m", 0, 200, 2*i+1)
			cut := a.cut()
			cut.Defer, cut.Beside = false, func(_ context.Context, key string, pack []byte) { must(t, cache.Add(key, pack)) }
			u, err := a.Upload(bg, cut)
			must(t, err)
			_, err = a.Commit(bg, u, CommitOptions{})
			must(t, err)
			if _, _, err := cache.Follow(bg, func(uint64) uint64 { return 1 }); !errors.Is(err, packstore.ErrTooLarge) {
				t.Fatalf("following ends with %v", err)
			}
			if sizeOfDir(t, dir) > 2*int64(u.StoredBytes) {
				t.Errorf("the copy has %d bytes, for a generation of %d", sizeOfDir(t, dir), u.StoredBytes)
			}
			time.Sleep(30 * time.Second)
		}
	})
}
