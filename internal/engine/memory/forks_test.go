package memory_test

import (
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/host/stage"
)

// startForks runs forks.c, and returns a function that gives it a command and waits for the answer.
func startForks(t *testing.T, method memory.Method, kind string, size uint64) (*enginetest.Actor, func(command string)) {
	a, out := start(t, method, enginetest.CompileC(t, "testdata/forks.c"), kind, strconv.FormatUint(size>>20, 10))
	var answers int
	tell := func(command string) {
		t.Helper()
		out.Send(command)
		answers++
		out.ExpectCount("ok\n", answers)
	}
	tell("v")
	return a, tell
}

func TestAForkForEachTaskCopiesOnlyWhatItWrites(t *testing.T) {
	t.Parallel()
	const size = 256 << 20
	a, tell := startForks(t, memory.Auto, "tasks", size)
	for n := range 3 {
		_, err := a.TryCut(engine.CutOptions{MayBeLong: true}, true)
		if check(t, err); n > 0 && a.Written > size/4 {
			t.Errorf("a cut wrote %d MiB", a.Written>>20)
		}
	}
	a.Failover()
	tell("v")
	tell("v")
}

func TestAPoolOfForksIsStagedOnce(t *testing.T) {
	const size = 32 << 20
	for name, method := range map[string]memory.Method{"auto": memory.Auto, "twin": memory.Twin} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, tell := startForks(t, method, "pool", size)
			// Each loan is left uncommitted, and its lender then changes or ends.
			for _, command := range []string{"w", "x", "x"} {
				answer(t, a, "fail")
				tell(command)
			}
			if answer(t, a, "compare"); a.Written > 3*size {
				t.Errorf("the first commit wrote %d MiB", a.Written>>20)
			}
			for _, command := range []string{"x", "w"} {
				tell(command)
				if answer(t, a, "compare"); a.Written > size*3/2 {
					t.Errorf("after %q a cut wrote %d MiB", command, a.Written>>20)
				}
			}
			a.Failover()
			tell("v")
		})
	}
}

func TestPagesThatTheStageShedsAreStagedAgain(t *testing.T) {
	t.Parallel()
	a, out := start(t, memory.CopyAhead, enginetest.CompileC(t, "testdata/stories.c"), "spilled")
	out.Expect("<<move>>")
	a.Detach()
	a.Budget = stage.NewBudget(16 << 20)
	a.Attach()
	answer(t, a, "fail")
	if _, disk := a.Stage.Usage(); disk == 0 {
		t.Fatal("nothing has spilled")
	}
	a.Stage.Shed()
	if _, disk := a.Stage.Usage(); disk != 0 {
		t.Errorf("the stage keeps %d bytes of disk", disk)
	}
	a.Move()
	out.Send("\n")
	out.Expect("<<done>>")
}

func TestAProgramWithNoFreeDescriptorIsTracked(t *testing.T) {
	t.Parallel()
	const size = 128 << 20
	a, tell := startForks(t, memory.CopyAhead, "crowded", size)
	// Tracking begins at a stop, which a busy host can make fail.
	for range 10 {
		if a.Cut(); a.Written < size/4 {
			a.Failover()
			tell("v")
			return
		}
	}
	t.Error("each cut copies all its memory")
}

func TestACutThatInsistsTakesALongPause(t *testing.T) {
	t.Parallel()
	a, tell := startForks(t, memory.Auto, "nofiles", 384<<20)
	if _, err := a.Tree.Cut(t.Context(), engine.CutOptions{}); !obstacle.In(err) {
		t.Fatalf("a plain cut gives %v", err)
	}
	cut, err := a.TryCut(engine.CutOptions{MayBeLong: true}, true)
	if check(t, err); !cut.Memory.Long {
		t.Errorf("the cut was held with %+v", cut.Memory)
	}
	a.Failover()
	tell("v")
}

func TestNoCutHoldsManyFreedPages(t *testing.T) {
	t.Parallel()
	const size = 96 << 20
	a, tell := startForks(t, memory.Auto, "frees", size)
	for range 6 {
		tell("v")
		tell("v")
		_, err := a.TryCut(engine.CutOptions{MayBeLong: true}, true)
		check(t, err)
		var saved uint64
		for name, space := range a.Store.Spaces {
			if strings.HasPrefix(name, "mem/") {
				saved += space.Present().Len()
			}
		}
		if saved > size*7/4 {
			t.Fatalf("a cut holds %d MiB, of which %d are in use at most", saved>>20, size>>20)
		}
	}
	a.Failover()
	tell("v")
}

func TestAForkKeepsThePagesThatItsParentHasFreed(t *testing.T) {
	for name, method := range map[string]memory.Method{"pause": memory.CopyAhead, "twin": memory.Twin} {
		t.Run(name, func(t *testing.T) {
			a, tell := startForks(t, method, "lender", 1<<20) // So little is not copied ahead.
			memory.AfterLending(t, sync.OnceFunc(a.Reclaim))
			a.Cut()
			a.Failover()
			tell("v")
		})
	}
}
