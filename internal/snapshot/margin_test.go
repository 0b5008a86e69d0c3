package snapshot

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/images"
)

const mib = 1 << 20

// grow adds pages that do not compress, and takes them away again if they cannot be saved.
func (a *instance) grow(mibs uint64) error {
	first, n := uint64(len(a.now["m"])), mibs*mib/page.Size
	c := a.change("m")
	c.Written = c.Written.Union(span(first, n))
	for i := first; i < first+n; i++ {
		a.now["m"][i*page.Size] = 2*i + 1
	}
	_, err := a.commit(bg, CommitOptions{})
	if err != nil {
		a.discard("m", first, n)
	}
	return errors.Join(err, a.deleteGarbage(bg))
}

// crowded returns a store in which actor a has reached its margin.
func crowded(t *testing.T) (*blobtest.Memory, *Repo, *instance) {
	store, repo, a := newActor(t)
	store.SetSize(70 * mib)
	must(t, a.grow(59))
	if err := a.grow(8); !errors.Is(err, ErrMargin) || !errors.Is(err, blob.ErrFull) {
		t.Fatalf("growth into the last room: %v", err)
	}
	return store, repo, a
}

func neighbour(t *testing.T, repo *Repo) *instance {
	h, err := repo.Heads.Create(bg, "b", spec.Actor{Name: "b"}, heads.Owner{Node: "n1", Lease: "l1"})
	must(t, err)
	return resume(t, repo, h, model{})
}

func TestTheLastRoomGoesToThoseWhoHoldLeast(t *testing.T) {
	t.Parallel()
	store, repo, a := crowded(t)
	must(t, neighbour(t, repo).grow(8))

	a.write("m", 0, 100, 1<<20+1)
	a.save(t) // It does not grow.
	var err error
	for range 4 {
		err = a.grow(1)
	}
	if !errors.Is(err, ErrMargin) {
		err = a.grow(1)
	}
	if !errors.Is(err, ErrMargin) {
		t.Fatalf("small steps beyond the grace: %v", err)
	}
	a.save(t)
	store.SetSize(200 * mib)
	must(t, a.grow(8))
	headHolds(t, repo, "a", a.now)
}

func TestAnUploadThatIsRefusedDoesNotFillTheStoreFirst(t *testing.T) {
	t.Parallel()
	store, _, a := crowded(t)
	store.SetFault(func(_ blobtest.Op, apply func() error) error {
		err := apply()
		if store.Free(bg, 0) < 8*mib {
			t.Error("the margin is taken")
		}
		return err
	})
	store.SetSize(80 * mib)
	if err := a.grow(40); !errors.Is(err, ErrMargin) {
		t.Fatal(err)
	}
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "put" {
			t.Error("it is sent again with no more room")
		}
		return apply()
	})
	if err := a.grow(40); !errors.Is(err, ErrMargin) {
		t.Fatal(err)
	}
}

func TestNoNewLabelAndNoImageTakesTheMargin(t *testing.T) {
	t.Parallel()
	store, repo, a := crowded(t)
	_, err := a.commit(bg, CommitOptions{Name: "old"})
	must(t, err)
	store.SetSize(65 * mib)
	if _, err := a.Upload(bg, Cut{Name: "new"}); !errors.Is(err, ErrMargin) {
		t.Errorf("a new label: %v", err)
	}
	_, err = a.Upload(bg, Cut{Name: "old"})
	must(t, err)

	store.SetRoom(blob.Scarce)
	must(t, repo.SetCharges(bg, map[string]int64{images.Holder("large"): 59 * mib}))
	blocks := page.Change{Space: "blocks", Written: span(0, 100), Data: a.now["m"]}
	if _, err := repo.PutImage(bg, "large", images.Image{ID: "x"}, blocks); !errors.Is(err, ErrMargin) {
		t.Errorf("an image: %v", err)
	}
	_, err = repo.PutImage(bg, "small", images.Image{ID: "x"}, blocks)
	must(t, err)
}

func TestASmallActorAnswersForWhatItIsCharged(t *testing.T) {
	t.Parallel()
	store, repo, _ := crowded(t)
	b := neighbour(t, repo)
	store.SetRoom(blob.Scarce)
	must(t, repo.SetCharges(bg, map[string]int64{"b": 59 * mib}))
	must(t, b.collector().collect(bg))
	if err := b.grow(8); !errors.Is(err, ErrMargin) {
		t.Fatal(err)
	}
}

// Whatever keeps the old pages, each actor here stays as large as it was.
func TestReplacingPagesThatStayStoredIsGrowth(t *testing.T) {
	t.Parallel()
	const size, step = 24, 2 * mib / page.Size
	for _, keeper := range []string{"nothing", "a label", "a fork", "its parent"} {
		t.Run(keeper, func(t *testing.T) {
			t.Parallel()
			store, repo, a := newActor(t)
			must(t, a.grow(size))
			if keeper == "a label" {
				_, err := a.commit(bg, CommitOptions{Name: "old"})
				must(t, err)
			} else if keeper != "nothing" {
				fork := forkMany(t, repo, 1)[0]
				a.save(t)
				if keeper == "its parent" {
					h, err := repo.Heads.Takeover(bg, fork.ID, heads.Owner{}, heads.Owner{Node: "n1", Lease: "l1"})
					must(t, err)
					a = resume(t, repo, h, a.now)
				}
			}
			store.SetRoom(blob.Scarce)
			must(t, repo.SetCharges(bg, map[string]int64{a.id: size * mib}))
			must(t, a.collector().collect(bg))
			store.SetSize((size + size/marginParts) * mib)
			var err error
			saved := 0
			for ; saved < size/2 && err == nil; saved++ {
				a.write("m", uint64(saved)*step, step, 1<<20+1)
				_, err = a.commit(bg, CommitOptions{})
			}
			if refused := errors.Is(err, ErrMargin); refused != (keeper != "nothing") || refused && (saved < 2 || saved > 4) {
				t.Errorf("step %d ended with %v", saved, err)
			}
		})
	}
}

// An actor that is refused makes no swap, by which it would hear that the pin has gone.
func TestRemovingAForkEndsTheRefusalsThatItCaused(t *testing.T) {
	t.Parallel()
	store, repo, a := crowded(t)
	fork := forkMany(t, repo, 1)[0]
	a.save(t)
	c := a.collector()
	must(t, c.collect(bg))
	a.write("m", 0, 6*mib/page.Size, 1<<20+1)
	store.SetRoom(blob.Ample) // A large rewrite is refused there too.
	if _, err := a.commit(bg, CommitOptions{}); !errors.Is(err, ErrMargin) {
		t.Fatalf("with the fork: %v", err)
	}
	discardActor(t, repo, fork.ID)
	must(t, c.collect(bg))
	a.save(t)
	headHolds(t, repo, "a", a.now)
}

func TestAnIdleActorGivesAShortStoreWhatARemovedForkKept(t *testing.T) {
	t.Parallel()
	store, repo, a := newActor(t)
	a.clock = a.clock.Add(-time.Hour)
	must(t, a.grow(2))
	fork := forkMany(t, repo, 1)[0]
	a.write("m", 0, 2*mib/page.Size, 1<<20+1)
	a.save(t)
	store.SetRoom(blob.Short)
	c := a.collector()
	must(t, errors.Join(c.collect(bg), c.collect(bg))) // The second leaves no history to shed.
	discardActor(t, repo, fork.ID)
	must(t, c.collect(bg))
	holdsJustWhatIsReached(t, repo, "a")
}

// toldOnce is a store that gives every caller the same word on its room.
type toldOnce struct {
	*blobtest.Memory
	free int64
}

func (s toldOnce) Free(context.Context, time.Duration) int64 { return s.free }

// growThree has three actors try to take 23 MiB each.
func growThree(t *testing.T, repo *Repo) (saved []*instance) {
	for i := range 3 {
		h, err := repo.Heads.Create(bg, fmt.Sprint("greedy", i), spec.Actor{}, heads.Owner{Node: "n1", Lease: "l1"})
		must(t, err)
		a := resume(t, repo, h, model{})
		if err := a.grow(23); !errors.Is(err, ErrMargin) {
			must(t, err)
			saved = append(saved, a)
		}
	}
	return saved
}

// All of them have asked for the room before any has sent a byte.
func TestTheStoreKeepsTheMarginFromActorsThatWereToldOfTheSameRoom(t *testing.T) {
	t.Parallel()
	store := blobtest.NewMemory()
	store.SetSize(60 * mib)
	saved := growThree(t, NewRepo(toldOnce{store, 60 * mib}))
	if left := store.Free(bg, 0); len(saved) != 2 || left < 13*mib {
		t.Fatalf("%d are saved, and leave %d bytes", len(saved), left)
	}
	store.SetSize(47 * mib)
	a := saved[0]
	a.write("m", 0, 23*mib/page.Size, 1<<20+1)
	must(t, a.grow(2)) // Neither what it replaces nor its grace needs room.
	headHolds(t, a.repo, a.id, a.now)
}

// unjudged is a store that takes what a write has asked it to leave.
type unjudged struct{ toldOnce }

func (s unjudged) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	cond.Leave = 0
	return s.toldOnce.Put(ctx, key, data, cond)
}

// S3 has no call that tells of room, and no way to ask that some be left.
func TestAnotherMakersStoreOfAKnownSizeKeepsTheMargin(t *testing.T) {
	t.Parallel()
	store := blobtest.NewMemory()
	store.SetSize(70 * mib)
	silent := unjudged{toldOnce{store, blob.Unbounded}}
	must(t, blob.Measure(bg, silent, 70*mib))
	if saved, left := growThree(t, NewRepo(blob.Metered(silent))), store.Free(bg, 0); len(saved) != 2 || left < 4*mib {
		t.Errorf("%d are saved, and leave %d bytes", len(saved), left)
	}
	must(t, blob.Measure(bg, silent, 50*mib))
	if other := blob.Metered(silent); other.Room(bg) != blob.Scarce || other.Free(bg, 0) > 4*mib {
		t.Errorf("another writer sees the room %v, with %d bytes", other.Room(bg), other.Free(bg, 0))
	}
}

// limited is a store that refuses the write which would pass its size, and no other.
type limited struct{ toldOnce }

func (s limited) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	cond.Leave = 1
	return s.toldOnce.Put(ctx, key, data, cond)
}

// S3 has no call that tells of room, and nobody has stated this bucket's size.
func TestAStoreOfUnknownSizeKeepsAMargin(t *testing.T) {
	t.Parallel()
	store := blobtest.NewMemory()
	store.SetSize(70 * mib)
	saved := growThree(t, NewRepo(blob.Metered(limited{toldOnce{store, blob.Unbounded}})))
	a := saved[0]
	for range 23 {
		if left := store.Free(bg, 0); len(saved) != 2 || left < 4*mib {
			t.Fatalf("%d are saved, and leave %d bytes", len(saved), left)
		}
		if err := a.grow(1); !errors.Is(err, ErrMargin) {
			must(t, err)
		}
	}
	must(t, neighbour(t, a.repo).grow(3))
	store.SetSize(200 * mib)
	must(t, saved[1].grow(40))
	var puts atomic.Int64
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "put" {
			puts.Add(1)
		}
		return apply()
	})
	a.write("m", 0, 100, 1<<20+1)
	if a.save(t); puts.Load() > 2 {
		t.Errorf("an actor that does not grow makes %d puts", puts.Load())
	}
}
