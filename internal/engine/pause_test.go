package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

// BenchmarkPause measures how the pause grows with the number of processes and threads.
func BenchmarkPause(b *testing.B) {
	for _, size := range [][2]int{{1, 1}, {1, 50}, {1, 500}, {50, 1}} {
		b.Run(fmt.Sprintf("processes=%d/threads=%d", size[0], size[1]), func(b *testing.B) {
			a := enginetest.New(b)
			a.StartC("testdata/crowd.c", fmt.Sprint(size[0]), fmt.Sprint(size[1])).Expect("ready\n")
			measurePauses(b, a, 0)
		})
	}
}

func measurePauses(b *testing.B, a *enginetest.Actor, gap time.Duration) {
	a.Cut()
	var pauses []time.Duration
	for b.Loop() {
		time.Sleep(gap)
		pauses = append(pauses, a.Cut().Pause)
	}
	slices.Sort(pauses)
	b.ReportMetric(pauses[len(pauses)/2].Seconds()*1e3, "ms/p50")
	b.ReportMetric(pauses[len(pauses)*99/100].Seconds()*1e3, "ms/p99")
	b.ReportMetric(float64(len(a.Last.State)), "B/state")
}

// BenchmarkAttachRefusals counts how often a cut makes a program's own ptrace attach fail,
// in a program that attaches every few milliseconds.
func BenchmarkAttachRefusals(b *testing.B) {
	a := enginetest.New(b)
	out := a.StartC("testdata/leaks.c")
	out.Expect("running\n")
	for b.Loop() {
		time.Sleep(rand.N(5 * time.Millisecond))
		_, _ = a.TryCut(engine.CutOptions{}, false) // It fails while the program is attached.
	}
	out.Send("\n")
	out.Expect(" refusals\n")
	var refusals float64
	if _, err := fmt.Sscanf(out.String(), "running\n%f refusals", &refusals); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(100*refusals/float64(b.N), "refusals/100cuts")
}

// BenchmarkRestless measures the pause of trees that fork, execute and exit all the time.
func BenchmarkRestless(b *testing.B) {
	b.Run("forks", func(b *testing.B) {
		a := enginetest.New(b)
		a.StartC("testdata/restless.c").Expect("running\n")
		measurePauses(b, a, 10*time.Millisecond)
	})
	b.Run("build", func(b *testing.B) {
		a := enginetest.New(b)
		a.Start("sh", "-c", `while sh -c "$0" dir; do :; done`, build).Expect("done\n")
		measurePauses(b, a, 20*time.Millisecond)
	})
}
