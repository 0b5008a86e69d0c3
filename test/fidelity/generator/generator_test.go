package generator

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

var (
	first    = flag.Uint64("seed", 0, "the first seed")
	seeds    = flag.Uint64("seeds", 3, "how many seeds to run")
	restores = flag.Int("restores", 8, "restores for each seed")
)

func TestMain(m *testing.M) { enginetest.Main(m) }

// homes are on the volume itself, in shared memory's directory, and over the host's files.
var homes = []string{"/app/home", "/dev/shm/home", "/usr/local/home"}

func TestRandomCallsMatchTheirModel(t *testing.T) {
	calls := enginetest.CompileC(t, "testdata/calls.c")
	churn := enginetest.CompileC(t, "../../../internal/engine/memory/testdata/churn.c")
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Install("/app/calls", calls)
			a.Install("/app/churn", churn)
			programs := []*enginetest.Output{
				a.Start("/app/calls", fmt.Sprint(seed), homes[seed%uint64(len(homes))]),
				a.Start("/app/churn", fmt.Sprint(seed)),
			}
			programs[0].Expect("ready\n")
			random, cuts := rand.New(rand.NewPCG(seed, 0)), 0
			rest := func() { time.Sleep(time.Duration(random.IntN(20_000)) * time.Microsecond) }
			var stage string
			defer func() {
				if t.Failed() {
					t.Log("the last comparison was", stage)
				}
			}()
			for round := 1; round <= *restores; round++ {
				// Some cuts are never committed, as when an upload fails.
				for committed := false; !committed || random.IntN(3) > 0; cuts++ {
					rest()
					a.Method = memory.Method(random.IntN(3))
					committed = random.IntN(4) > 0
					if _, err := a.TryCut(engine.CutOptions{}, committed); err != nil {
						t.Fatalf("cut %d: %v\n%s%s", cuts, err, programs[0], programs[1])
					}
				}
				// What goes wrong after the cut must not vanish with the restore.
				stage = "after a cut"
				compare(programs, round)
				stage = "after a restore"
				a.Failover()
				compare(programs, round)
			}
			t.Logf("%d cuts, %d restores", cuts, *restores)
		})
	}
}

// compare has each program check all of its state, for the nth time in the life that it remembers.
func compare(programs []*enginetest.Output, n int) {
	for _, p := range programs {
		p.Send("\n")
		p.ExpectCount("ok\n", n)
	}
}
