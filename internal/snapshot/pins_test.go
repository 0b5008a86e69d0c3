package snapshot

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/gc"
	"github.com/stet-run/stet/internal/snapshot/heads"

	"github.com/stet-run/stet/internal/snapshot/fsck"
)

// branch forks an instance's newest generation, and starts the fork.
func (a *instance) branch(t *testing.T) *instance {
	h, err := a.repo.Heads.Fork(bg, a.id, 0, format.NewID(), spec.Actor{})
	must(t, err)
	h, err = a.repo.Heads.Claim(bg, h, heads.Owner{Node: "n1", Lease: "l1"}, false)
	must(t, err)
	fork := resume(t, a.repo, h, a.now)
	fork.clock = a.clock
	return fork
}

func isWhole(t *testing.T, a *instance) {
	t.Helper()
	report, err := fsck.New(a.repo.Packs, nil).Check(bg, a.id)
	if must(t, err); len(report.Problems) > 0 {
		t.Fatal(report.Problems)
	}
	headHolds(t, a.repo, a.id, a.now)
}

// Each step makes two forks, goes on with one, and removes the other and their parent.
func TestALineOfForksStoresOnlyWhatItsLastOneReads(t *testing.T) {
	t.Parallel()
	store, repo, a := newActor(t)
	a.write("base", 0, 200, 1)
	a.save(t)
	for step := range uint64(40) {
		a.write("buffer", 0, 200, 2*step+3)
		a.save(t)
		next, other := a.branch(t), a.branch(t)
		discardActor(t, repo, a.id)
		discardActor(t, repo, other.id)
		a = next
	}
	isWhole(t, a)
	ancestors, err := repo.GC.RemovedAncestors(bg, a.id)
	if left := keys(t, store, format.DataRoot); err != nil || len(ancestors) > 4 || len(left) > 10 {
		t.Errorf("it has %d ancestors, and the store %d objects: %v", len(ancestors), len(left), err)
	}
	discardActor(t, repo, a.id)
	storesNothing(t, repo)
}

func TestAForkThatJoinsARelayLateGetsTheWholeGeneration(t *testing.T) {
	t.Parallel()
	_, repo, a := newActor(t)
	a.write("m", 0, 200, 1)
	a.save(t)
	direct := forkMany(t, repo, heads.DirectPins)
	first := a.branch(t)
	first.write("m", 0, 200, 3)
	first.save(t)
	first.branch(t)
	discardActor(t, repo, first.id)
	late := a.branch(t)
	for _, h := range append(direct, a.Head()) {
		discardActor(t, repo, h.ID)
	}
	isWhole(t, late)
}

func TestSweepsThatRaceAndCrashTakeNothingFromAFamilyOfForks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { growFamily(t, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func growFamily(t *testing.T, random *rand.Rand) {
	store, repo, first := newActor(t)
	first.write("0", 0, 40, 1)
	first.save(t)
	living, all := []*instance{first}, []string{first.id}
	var mu sync.Mutex // guards random while sweeps run
	for step := range uint64(30) {
		a := living[random.IntN(len(living))]
		a.write(fmt.Sprint(random.IntN(4)), 0, 40, 2*step+3)
		a.save(t)
		fork := a.branch(t)
		living, all = append(living, fork), append(all, fork.id)
		for len(living) > 1+random.IntN(3) {
			i := random.IntN(len(living) - 1)
			must(t, repo.Heads.Remove(bg, living[i].id))
			living = slices.Delete(living, i, i+1)
		}
		ctx, crash := context.WithCancel(bg)
		store.SetFault(func(_ blobtest.Op, apply func() error) error {
			mu.Lock()
			turns, fails := random.IntN(50), random.IntN(150) == 0
			mu.Unlock()
			for range turns {
				runtime.Gosched()
			}
			if fails {
				crash()
			}
			return apply()
		})
		var sweeps sync.WaitGroup
		for _, id := range all {
			sweeps.Go(func() { _ = repo.GC.Sweep(ctx, id) }) // It may be cut short.
		}
		sweeps.Wait()
		crash()
		store.SetFault(nil)
		for _, a := range living {
			isWhole(t, a)
		}
	}
	for _, a := range living {
		discardActor(t, repo, a.id)
	}
	time.Sleep(2 * gc.AbandonedFork)
	for _, id := range slices.Backward(all) {
		must(t, repo.GC.Sweep(bg, id))
	}
	storesNothing(t, repo)
}

// line returns four actors, each a fork of the last. The last reads pages of the first, and none of the second's.
func line(t *testing.T) (*blobtest.Memory, *Repo, []*instance) {
	store, repo, a := newActor(t)
	a.write("base", 0, 200, 1)
	all := []*instance{a}
	for step := range uint64(3) {
		a.write("buffer", 0, 200, 2*step+3)
		a.save(t)
		a = a.branch(t)
		all = append(all, a)
	}
	a.write("buffer", 0, 200, 9)
	a.save(t)
	return store, repo, all
}

// survivingHead is survivor for one head.
func survivingHead(t *testing.T, store *blobtest.Memory, id string) (goBack func()) {
	then, _, err := store.Get(bg, format.HeadPrefix+id)
	must(t, err)
	return func() {
		_, err := store.Put(bg, format.HeadPrefix+id, then, blob.Condition{})
		must(t, err)
	}
}

// recoverAll takes the steps of a recovery in their order.
func recoverAll(t *testing.T, repo *Repo, actors []*instance) {
	name := format.NewID()
	for _, a := range actors {
		_, err := repo.Heads.Mark(bg, a.id, name)
		must(t, err)
	}
	for _, a := range actors {
		must(t, repo.Recovery.Repin(bg, a.id, name))
	}
}

// A sweep stands still at each of its steps in turn, while a recovery takes each set of heads back.
func TestASweepThatOutlastsARecoveryTakesNothingFromAFork(t *testing.T) {
	t.Parallel()
	for lost := range 1 << 3 {
		for stall, reached := 1, true; reached; stall++ {
			store, repo, all := line(t)
			for _, a := range all[:3] {
				must(t, repo.Heads.Remove(bg, a.id))
			}
			var goBack []func()
			for i, a := range all[:3] {
				if lost>>i&1 == 1 {
					goBack = append(goBack, survivingHead(t, store, a.id))
				}
			}
			steps := 0
			reached = false
			store.SetFault(func(op blobtest.Op, apply func() error) error {
				if !strings.HasPrefix(op.Key, format.HeadPrefix) {
					return apply()
				}
				if steps++; steps == stall {
					store.SetFault(nil)
					for _, back := range goBack {
						back()
					}
					recoverAll(t, repo, all)
					reached = true
				}
				return apply()
			})
			_ = repo.GC.Sweep(bg, all[2].id) // It may be refused.
			store.SetFault(nil)
			for range 2 {
				for _, a := range slices.Backward(all[:3]) {
					_ = repo.GC.Sweep(bg, a.id) // A head that went back may name a manifest that is gone.
				}
			}
			if found := problems(t, repo, all[3].id); found != "" {
				t.Errorf("heads %03b went back at step %d: %s", lost, stall, found)
			}
		}
	}
}

// The sweep has found that the fork shares nothing any more, in a future that is lost.
func TestAForkThatARecoveryTakesBackStaysWithItsParent(t *testing.T) {
	t.Parallel()
	store, repo, a := newActor(t)
	a.write("m", 0, 200, 1)
	a.save(t)
	fork := a.branch(t)
	discardActor(t, repo, a.id)
	goBack := survivor(t, store, "")
	must(t, repo.Heads.Remove(bg, fork.id))
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == format.HeadPrefix+a.id {
			store.SetFault(nil)
			goBack()
			recoverAll(t, repo, []*instance{a, fork})
		}
		return apply()
	})
	_ = repo.GC.Sweep(bg, fork.id) // It may be refused.
	isWhole(t, fork)
}

// Whatever is whole after a recovery must stay so, whichever heads went back, and though older builds drop the bits of pins.
func TestWhatARecoveryLeavesOfAFamilyOfForksStaysWhole(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { recoverFamily(t, rand.New(rand.NewPCG(seed, 2))) })
		})
	}
}

func recoverFamily(t *testing.T, random *rand.Rand) {
	store, repo, first := newActor(t)
	first.write("0", 0, 20, 1)
	first.save(t)
	living, all := []*instance{first}, []*instance{first}
	removeOne := func(among int) {
		i := random.IntN(among)
		must(t, repo.Heads.Remove(bg, living[i].id))
		living = slices.Delete(living, i, i+1)
	}
	sweepSome := func() {
		for _, i := range random.Perm(len(all)) {
			switch random.IntN(8) {
			case 0:
				_, err := repo.Heads.Update(bg, all[i].id, func(h *heads.Head, _ bool) error {
					for i := range h.Pins {
						h.Pins[i].Unread = nil
					}
					return nil
				})
				must(t, err)
			case 1, 2, 3, 4:
				_ = repo.GC.Sweep(bg, all[i].id) // A head that went back may name a manifest that is gone.
			}
		}
	}
	goBack := map[string]func(){}
	for step := range uint64(10) {
		a := living[random.IntN(len(living))]
		for range random.IntN(3) {
			a.clock = a.clock.Add(heads.KeepFor)
			a.write(fmt.Sprint(random.IntN(3)), 0, 20, 2*step+3)
			a.save(t)
		}
		fork := a.branch(t)
		living, all = append(living, fork), append(all, fork)
		for len(living) > 1+random.IntN(3) {
			removeOne(len(living) - 1)
		}
		sweepSome()
		for _, a := range all {
			if random.IntN(10) == 0 {
				goBack[a.id] = survivingHead(t, store, a.id)
			}
		}
	}
	for _, back := range goBack {
		back()
	}
	recoverAll(t, repo, all)
	living = slices.DeleteFunc(slices.Clone(all), func(a *instance) bool {
		h, err := repo.Heads.Get(bg, a.id)
		must(t, err)
		return h.State == heads.Removed || problems(t, repo, a.id) != ""
	})
	for ; len(living) > 0; removeOne(len(living)) {
		for range 3 {
			sweepSome()
			time.Sleep(gc.AbandonedFork)
		}
		for _, a := range living {
			if found := problems(t, repo, a.id); found != "" {
				t.Fatal(found)
			}
		}
	}
}

func TestACheckIsNotMisledByASweepThatShortensTheLine(t *testing.T) {
	t.Parallel()
	store, repo, all := line(t)
	last := all[3].branch(t)
	for _, a := range all[2:] {
		must(t, repo.Heads.Remove(bg, a.id))
	}
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == format.HeadPrefix+all[2].id {
			store.SetFault(nil)
			must(t, repo.GC.Sweep(bg, all[3].id))
		}
		return apply()
	})
	isWhole(t, last)
	if h, err := repo.Heads.Get(bg, all[3].id); err != nil || h.Parent != all[1].id {
		t.Errorf("the line is as long as it was: %v", err)
	}
}
