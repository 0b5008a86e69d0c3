package generator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func eachNestingSeed(t *testing.T, test func(t *testing.T, a *enginetest.Actor, seed uint64)) {
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			test(t, enginetest.New(t), seed)
		})
	}
}

// documented matches the refusals that the manual gives for what these families do.
var documented = regexp.MustCompile("no order of forks")

// Each family that is not refused so must come back as it was.
func TestRandomSandboxesStayAsConfined(t *testing.T) {
	program := enginetest.CompileC(t, "testdata/sandboxes.c")
	eachNestingSeed(t, func(t *testing.T, a *enginetest.Actor, seed uint64) {
		a.Install("/app/sandboxes", program)
		family, restored := a.Start("/app/sandboxes", fmt.Sprint(seed)), 0
		for range *restores {
			ask(family, "s", "ok\n")
			_, err := a.TryCut(engine.CutOptions{}, true)
			if refusal, ok := errors.AsType[*tracee.UnsupportedError](err); ok && documented.MatchString(refusal.What) {
				t.Log(refusal)
				continue
			} else if err != nil {
				t.Fatal(err)
			}
			a.Failover()
			ask(family, "c", "ok\n")
			restored++
		}
		if t.Logf("%d restores", restored); restored == 0 || strings.Contains(family.String(), "FAIL") {
			t.Error(family)
		}
	})
}

// Bubblewrap spends most of this loop in setting up and taking down, so cuts find it at every step.
func TestBubblewrapIsRestoredAtAnyInstant(t *testing.T) {
	const loop = `box="bwrap --unshare-all --die-with-parent --uid 5 --gid 5 --ro-bind / / --dev /dev --proc /proc --tmpfs /tmp --bind /app /app"
while echo data | $box --tmpfs /mnt --ro-bind-data 3 /mnt/data $box --new-session sh -c 'read a </mnt/data && test $a = data -a $$ = 2 -a ! -w /var -a -w /app' 3<&0; do
	echo lap
done; echo FAIL`
	eachNestingSeed(t, func(_ *testing.T, a *enginetest.Actor, seed uint64) {
		out, random := a.Start("sh", "-c", loop), rand.New(rand.NewPCG(seed, 0))
		for range *restores {
			for range 1 + random.IntN(30) {
				time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
				a.Cut()
			}
			a.Failover()
			out.ExpectCount("lap\n", strings.Count(out.String(), "lap\n")+1)
		}
	})
}
