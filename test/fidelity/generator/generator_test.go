package generator

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/host/volume"
)

var (
	first    = flag.Uint64("seed", 0, "the first seed")
	seeds    = flag.Uint64("seeds", 3, "how many seeds to run")
	restores = flag.Int("restores", 8, "restores for each seed")
	// Pressure doubles the restores that are made under it; what more that finds was not measured. It is off so that a
	// run also has plain restores. Turn it on for the manual's figure. See journal/fidelity-suites-rerun.md.
	pressed = flag.Bool("pressure", false, "restore under pressure every time, and not half of the time")
)

func TestMain(m *testing.M) {
	fds.CrossCheck, engine.CrossCheck, volume.CrossCheck = true, true, true
	enginetest.Main(m)
}

// disk is small, so that its inodes are soon used up.
const disk = 128 << 20

// homes are on the volume itself, in shared memory's directory, and over the host's files.
var homes = []string{"/app/home", "/dev/shm/home", "/usr/local/home"}

func TestRandomCallsMatchTheirModel(t *testing.T) {
	calls := enginetest.CompileC(t, "testdata/calls.c")
	churn := enginetest.CompileC(t, "../../../internal/engine/memory/testdata/churn.c")
	press := enginetest.CompileC(t, "testdata/press.c")
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			a := enginetest.NewOnDisk(t, disk)
			a.Install("/app/calls", calls)
			a.Install("/app/churn", churn)
			programs := []*enginetest.Output{
				a.Start("/app/calls", fmt.Sprint(seed), homes[seed%uint64(len(homes))]),
				a.Start("/app/churn", fmt.Sprint(seed)),
			}
			programs[0].Expect("ready\n")
			a.Install("/app/press", press)
			squeeze := pressure{t: t, actor: a, programs: programs, press: a.Start("/app/press")}
			random, cuts := rand.New(rand.NewPCG(seed, 0)), 0
			rest := func() { time.Sleep(time.Duration(random.IntN(20_000)) * time.Microsecond) }
			var stage string
			defer func() {
				if t.Failed() {
					t.Log("the last comparison was", stage)
				}
			}()
			for range *restores {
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
				compare(programs)
				stage = "after a restore"
				if *pressed || random.IntN(2) == 0 {
					stage += squeeze.apply(random)
					squeeze.restore()
				} else {
					a.Failover()
				}
				compare(programs)
			}
			t.Logf("%d cuts, %d restores", cuts, *restores)
		})
	}
}

// compare has each program check all of its state.
func compare(programs []*enginetest.Output) {
	for _, p := range programs {
		ask(p, "\n", "ok\n")
	}
}

// ask sends a request, and waits for one more of that answer in the life that the program remembers.
func ask(p *enginetest.Output, request, answer string) {
	n := strings.Count(p.String(), answer)
	p.Send(request)
	p.ExpectCount(answer, n+1)
}
