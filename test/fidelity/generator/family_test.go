package generator

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/host/stage"
)

func TestARandomFamilyKeepsItsMemory(t *testing.T) {
	family := enginetest.CompileC(t, "testdata/family.c")
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			a, sharedMiB := enginetest.New(t), 1
			if seed%3 == 0 {
				sharedMiB = 144 // So much is watched.
			}
			a.Install("/app/family", family)
			programs := []*enginetest.Output{a.Start("/app/family", fmt.Sprint(seed), fmt.Sprint(sharedMiB))}
			compare(programs)
			random := rand.New(rand.NewPCG(seed, 0))
			for range *restores {
				if a.Budget = nil; random.IntN(2) == 0 {
					a.Budget = stage.NewBudget(1 << 20) // The next stage spills, and this one is evicted.
				}
				for committed := false; !committed || random.IntN(3) > 0; {
					time.Sleep(time.Duration(random.IntN(50_000)) * time.Microsecond)
					a.Method, committed = memory.Method(random.IntN(3)), random.IntN(2) == 0
					var reclaim sync.WaitGroup
					if delay := time.Duration(random.IntN(100)) * time.Millisecond; random.IntN(3) == 0 {
						reclaim.Go(func() { time.Sleep(delay); a.Reclaim() })
					}
					_, err := a.TryCut(engine.CutOptions{MayBeLong: true}, committed)
					if reclaim.Wait(); err != nil {
						t.Fatalf("%v\n%s", err, programs[0])
					}
					if !committed && a.Budget != nil {
						a.Stage.Evict(t.Context())
					}
					if !committed && random.IntN(3) == 0 {
						a.Stage.Shed()
					}
				}
				compare(programs)
				a.Failover()
				compare(programs)
			}
		})
	}
}
