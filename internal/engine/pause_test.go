package engine_test

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/priority"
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

// BenchmarkSaturated cuts trees of up to the most tasks and processes that an actor may have, beside four spinning
// sessions for each processor. It takes the whole machine. The first cut's pause is reported apart.
func BenchmarkSaturated(b *testing.B) {
	must(b, priority.Raise())
	for _, shape := range []struct {
		processes, threads int
		wait               string
	}{
		{1, 1, "pause"}, {1, 500, "pause"}, {50, 1, "pause"}, {1, 4090, "pause"}, {1200, 1, "pause"}, {1000, 4, "pause"},
		{1, 4090, "tick"}, {1200, 1, "tick"}, {1, 4090, "serve"}, {1200, 1, "serve"},
		{1, 2000, "fidget"}, {1, 4090, "fidget"}, {600, 1, "fidget"}, {1200, 1, "fidget"},
	} {
		b.Run(fmt.Sprintf("processes=%d/threads=%d/%s", shape.processes, shape.threads, shape.wait), func(b *testing.B) {
			a := enginetest.New(b)
			a.StartC("testdata/crowd.c", fmt.Sprint(shape.processes), fmt.Sprint(shape.threads), shape.wait).Expect("ready\n")
			saturate(b)
			measurePauses(b, a, 200*time.Millisecond)
		})
	}
}

func saturate(b *testing.B) {
	for range 4 * runtime.NumCPU() {
		spin := exec.Command("chrt", "--other", "0", "nice", "-n", "10", "sh", "-c", "while :; do :; done") // Which undoes the raise.
		spin.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		must(b, spin.Start())
		b.Cleanup(func() { _, _ = spin.Process.Kill(), spin.Wait() })
	}
}

func measurePauses(b *testing.B, a *enginetest.Actor, gap time.Duration) {
	first := a.Cut().Pause
	var pauses []time.Duration
	for b.Loop() {
		time.Sleep(gap)
		pauses = append(pauses, a.Cut().Pause)
	}
	slices.Sort(pauses)
	b.ReportMetric(first.Seconds()*1e3, "ms/first")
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
