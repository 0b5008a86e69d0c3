package snapshot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/gc"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func (a *instance) collector(hold ...uint64) *collector {
	return &collector{Writer: a.Writer, hold: func() []uint64 { return hold }, swept: time.Now()}
}

// holdsJustWhatIsReached fails unless the store has exactly those objects of an actor that its head reaches.
func holdsJustWhatIsReached(t failer, repo *Repo, id string) {
	t.Helper()
	h, err := repo.Heads.Get(bg, id)
	must(t, err)
	reached, err := repo.GC.ReachedFrom(bg, heads.Head{}, h.Manifests(), nil)
	must(t, err)
	want := slices.Concat(slices.Collect(maps.Values(reached))...)
	slices.Sort(want)
	got, err := repo.GC.Keys(bg, id)
	must(t, err)
	if want = slices.Compact(want); !slices.Equal(got, want) {
		t.Fatalf("the store has %v, and the head reaches %v", got, want)
	}
}

func TestRoutineCollectionIsExactAndReadsOnlyTheHead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, repo, a := newActor(t)
		c := a.collector()
		for i := range uint64(rapid.IntRange(1, 60).Draw(t, "commits")) {
			a.write("m", rapid.Uint64Range(0, 40).Draw(t, "first"), rapid.Uint64Range(1, 20).Draw(t, "n"), i+1)
			name := ""
			switch rapid.IntRange(0, 12).Draw(t, "also") {
			case 0:
				_, err := a.upload(bg)
				must(t, err)
			case 1:
				name = rapid.SampledFrom([]string{"x", "y"}).Draw(t, "name")
			case 2:
				if i > 0 {
					_, err := repo.Heads.Fork(bg, "a", 0, format.NewID(), spec.Actor{})
					must(t, err)
				}
			}
			h, err := a.commit(bg, CommitOptions{Name: name})
			must(t, err)
			var heads, deletions atomic.Int64
			store.SetFault(func(op blobtest.Op, apply func() error) error {
				switch {
				case op.Verb == "delete":
					deletions.Add(1)
				case op.Verb == "get" && op.Key == format.HeadPrefix+"a":
					heads.Add(1)
				case op.Verb != "read" || len(h.Pins) == 0:
					t.Errorf("collection made the call %v", op)
				}
				return apply()
			})
			began := time.Now()
			must(t, c.collect(bg))
			// A warrant is renewed as it ages.
			if most := min(deletions.Load(), 1+int64(time.Since(began)/(gc.DeletionTime/5))); heads.Load() > most {
				t.Errorf("collection read the head %d times for %d deletions", heads.Load(), deletions.Load())
			}
			store.SetFault(nil)
		}
		for a.Compacted() { // No head reaches its pack before the next generation.
			a.save(t)
			must(t, c.collect(bg))
		}
		holdsJustWhatIsReached(t, repo, "a")
	})
}

func TestCollectionFindsWhatAnEarlierOwnerLeft(t *testing.T) {
	_, repo, a := newActor(t)
	rewrite := func(c *collector) {
		for i := range uint64(20) {
			a.write("m", 0, 10, i+1)
			a.save(t)
			c.swept = c.swept.Add(-sweepAfter / 4)
			must(t, c.collect(bg))
		}
	}
	rewrite(a.collector())
	_, err := a.upload(bg)
	must(t, err)
	h, err := repo.Heads.Takeover(bg, "a", a.Head().Owner, second)
	must(t, err)
	a = resume(t, repo, h, a.now)
	a.clock = h.Latest().CutAt
	rewrite(a.collector())
	holdsJustWhatIsReached(t, repo, "a")
}

func kept(t failer, repo *Repo) (generations []uint64) {
	h, err := repo.Heads.Get(bg, "a")
	must(t, err)
	for _, k := range h.Kept {
		generations = append(generations, k.Generation)
	}
	return generations
}

// history commits six generations, of which the second is named and the fourth forked.
func history(t *testing.T) (*blobtest.Memory, *Repo, *instance, model) {
	store, repo, a := newActor(t)
	a.clock = a.clock.Add(-time.Hour)
	var forked model
	for i := uint64(1); i <= 6; i++ {
		a.write("m", 0, 10, i)
		_, err := a.commit(bg, CommitOptions{Name: map[uint64]string{2: "named"}[i]})
		if i == 4 && err == nil {
			forked = a.now.clone()
			_, err = repo.Heads.Fork(bg, "a", 0, "child", spec.Actor{})
		}
		must(t, err)
	}
	return store, repo, a, forked
}

func TestHistoryGivesWayOnAFullStore(t *testing.T) {
	store, repo, a, forked := history(t)
	c := a.collector(3)
	_, err := repo.GC.Shed(bg, "a")
	must(t, errors.Join(err, c.collect(bg), c.collect(bg)))
	if got := kept(t, repo); len(got) != 6 {
		t.Fatalf("with room, it keeps %v", got)
	}

	// The second of an upload's packs finds no room.
	store.SetRoom(blob.Scarce)
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "put" && strings.HasSuffix(op.Key, "-8") {
			return blob.ErrFull
		}
		return apply()
	})
	saved := a.now.clone()
	a.write("m", 0, 3000, 1)
	if _, err := a.upload(bg); !errors.Is(err, blob.ErrFull) {
		t.Fatalf("upload: %v", err)
	}
	must(t, c.collect(bg))
	if got := kept(t, repo); !slices.Equal(got, []uint64{2, 3, 6}) {
		t.Fatalf("it keeps %v, not the named, the held and the newest", got)
	}
	holdsJustWhatIsReached(t, repo, "a")
	headHolds(t, repo, "a", saved)
	headHolds(t, repo, "child", forked)

	a.save(t)
	if got := kept(t, repo); !slices.Equal(got, []uint64{2, 7}) {
		t.Fatalf("after a commit it keeps %v", got)
	}
	headHolds(t, repo, "a", a.now)
}

func TestAnActorAtRestShedsAllButItsLastRunnableGeneration(t *testing.T) {
	_, repo, a, _ := history(t)
	_, err := a.commit(bg, CommitOptions{ExitCode: new(0)})
	must(t, err)
	finished, err := repo.GC.Shed(bg, "a")
	must(t, err)
	if got := kept(t, repo); !finished || !slices.Equal(got, []uint64{2, 6, 7}) {
		t.Fatalf("it keeps %v", got)
	}
	holdsJustWhatIsReached(t, repo, "a")
}

// The writer then knows an older head than the store has.
func TestSheddingSparesACommitWhoseAnswerIsOutstanding(t *testing.T) {
	store, repo, a, _ := history(t)
	c := a.collector()
	must(t, c.collect(bg))
	store.SetRoom(blob.Short)
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb != "put" || !strings.HasPrefix(op.Key, format.HeadPrefix) {
			return apply()
		}
		store.SetFault(nil)
		c.swept = time.Time{}
		must(t, errors.Join(apply(), c.collect(bg)))
		return context.DeadlineExceeded
	})
	a.write("m", 5, 10, 9)
	if h := a.save(t); h.Generation != 7 {
		t.Fatalf("committed generation %d", h.Generation)
	}
	headHolds(t, repo, "a", a.now)
}

func TestRemovingAForkCostsTheSameHoweverManySiblingsItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, repo, a := newActor(t)
		a.write("m", 0, 1, 1)
		a.save(t)
		for i := range 100 {
			_, err := repo.Heads.Fork(bg, "a", 0, fmt.Sprint("fork", i), spec.Actor{})
			must(t, err)
		}
		time.Sleep(2 * gc.AbandonedFork)
		var calls atomic.Int64
		store.SetFault(func(_ blobtest.Op, apply func() error) error {
			calls.Add(1)
			return apply()
		})
		must(t, errors.Join(repo.Heads.Remove(bg, "fork0"), repo.GC.Sweep(bg, "fork0")))
		if calls.Load() > 30 {
			t.Errorf("it took %d calls", calls.Load())
		}
	})
}

// The upload was under way when its host stalled, and the store is away when the instance has ended.
func TestAnUploadThatLandsAfterARemovalIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, repo, a := newActor(t)
		a.write("m", 0, 10, 1)
		must(t, errors.Join(repo.Heads.Remove(bg, "a"), repo.GC.Sweep(bg, "a")))
		time.AfterFunc(gc.StrayTime/2, func() {
			if _, err := a.upload(bg); err != nil {
				t.Error(err)
			}
			store.SetFault(func(blobtest.Op, func() error) error { return context.DeadlineExceeded })
			time.AfterFunc(time.Hour, func() { store.SetFault(nil) })
		})
		must(t, repo.GC.SweepStrays(bg, "a", true))
		if left := keys(t, store, "data/"); len(left) > 0 {
			t.Errorf("the store has %v", left)
		}
	})
}

func TestAForkAnswersForItsRemovedAncestors(t *testing.T) {
	_, repo, a := newActor(t)
	a.save(t)
	for _, pair := range [][2]string{{"a", "b"}, {"b", "c"}, {"c", "d"}} {
		_, err := repo.Heads.Fork(bg, pair[0], 0, pair[1], spec.Actor{})
		must(t, err)
	}
	for _, step := range []struct {
		remove string
		want   []string
	}{{"a", nil}, {"c", []string{"c"}}, {"b", []string{"c", "b", "a"}}} {
		must(t, repo.Heads.Remove(bg, step.remove))
		if got, err := repo.GC.RemovedAncestors(bg, "d"); err != nil || !slices.Equal(got, step.want) {
			t.Errorf("without %s: %v, %v", step.remove, got, err)
		}
	}
}

func TestAnActorThatIsNeverAwakeForLongIsCollected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, repo, a := newActor(t)
		for wake := range uint64(40) {
			a.write("m", 0, 10, 2*wake+1)
			h, err := a.commit(bg, CommitOptions{Handover: &heads.Owner{}})
			must(t, err)
			if wake%2 == 0 {
				must(t, repo.GC.SweepStrays(bg, "a", a.Tidy()))
				holdsJustWhatIsReached(t, repo, "a")
			}
			h, err = repo.Heads.Claim(bg, h, heads.Owner{Node: "n1", Lease: "l1"}, false)
			if must(t, err); wake%2 == 1 { // It is awake again by then.
				must(t, repo.GC.SweepStrays(bg, "a", a.Tidy()))
				holdsJustWhatIsReached(t, repo, "a")
			}
			clock := a.clock
			a = resume(t, repo, h, a.now)
			a.clock = clock
		}
	})
}

func TestAWorkersActorsDoNotAllSweepAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const actors, groups = 30, 200
		store := blobtest.NewMemory()
		store.Groups = groups
		repo := NewRepo(store)
		ctx, cancel := context.WithCancel(bg)
		defer cancel()
		var listings atomic.Int64
		var failing atomic.Bool
		failing.Store(true)
		store.SetFault(func(op blobtest.Op, apply func() error) error {
			if op.Verb == "list" {
				if listings.Add(1); failing.Load() {
					return errors.New("overloaded")
				}
			}
			return apply()
		})
		for i := range actors {
			id := fmt.Sprint("a", i)
			h, err := repo.Heads.Create(bg, id, spec.Actor{Name: id}, heads.Owner{Node: "n1", Lease: "l1"})
			must(t, err)
			_, err = store.Put(bg, format.DataPrefix(id)+"1-stray-1", []byte("stray"), blob.Condition{})
			must(t, err)
			h, err = repo.Heads.Takeover(bg, id, h.Owner, second)
			must(t, err)
			if i%2 == 0 {
				go func() { _ = repo.GC.SweepStrays(ctx, id, false) }()
				continue
			}
			w, _, err := repo.NewWriter(bg, h)
			must(t, err)
			go w.Collect(ctx, func() []uint64 { return nil })
		}
		time.Sleep(3 * time.Minute)
		if asked := listings.Load() * groups / 180; asked > 45 {
			t.Errorf("failing sweeps asked %d groups a second", asked)
		}
		failing.Store(false)
		time.Sleep(6 * time.Minute)
		for i := range actors {
			holdsJustWhatIsReached(t, repo, fmt.Sprint("a", i))
		}
	})
}
