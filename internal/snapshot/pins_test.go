package snapshot

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// branch forks an instance's newest generation, and starts the fork.
func (a *instance) branch(t *testing.T) *instance {
	h, err := a.repo.Fork(bg, a.id, 0, NewID(), spec.Actor{})
	must(t, err)
	h, err = a.repo.Claim(bg, h, Owner{"n1", "l1"}, false)
	must(t, err)
	fork := resume(t, a.repo, h, a.now)
	fork.clock = a.clock
	return fork
}

func isWhole(t *testing.T, a *instance) {
	t.Helper()
	report, err := a.repo.Check(bg, a.id)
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
	ancestors, err := repo.RemovedAncestors(bg, a.id)
	if left := keys(t, store, dataRoot); err != nil || len(ancestors) > 4 || len(left) > 10 {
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
	direct := forkMany(t, repo, directPins)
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
			must(t, repo.Remove(bg, living[i].id))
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
			sweeps.Go(func() { _ = repo.Sweep(ctx, id) }) // It may be cut short.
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
	time.Sleep(2 * abandonedFork)
	for _, id := range slices.Backward(all) {
		must(t, repo.Sweep(bg, id))
	}
	storesNothing(t, repo)
}
