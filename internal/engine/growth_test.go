package engine_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// BenchmarkGrowth times the cut and the restore of each kind of state at a usual count and at ten times that.
func BenchmarkGrowth(b *testing.B) {
	for _, kind := range []struct {
		name  string
		usual int
	}{{"threads", 400}, {"processes", 120}, {"sessions", 120}, {"programs", 120}, {"zombies", 120}, {"timers", 1000}, {"queues", 1000}, {"semaphores", 20}} {
		for _, count := range []int{kind.usual, 10 * kind.usual} {
			b.Run(fmt.Sprintf("%s=%d", kind.name, count), func(b *testing.B) {
				a := enginetest.New(b)
				a.StartC("testdata/many.c", kind.name, fmt.Sprint(count)).Expect("ready\n")
				a.Cut()
				var pause, cut, restore time.Duration
				for b.Loop() {
					began := time.Now()
					pause += a.Cut().Pause
					cut += time.Since(began)
					a.Reboot()
					began = time.Now()
					must(b, a.Tree.Restore(context.Background(), a.Last.State, a.Store))
					must(b, a.Tree.Resume())
					restore += time.Since(began)
				}
				for unit, sum := range map[string]time.Duration{"pause-ms": pause, "cut-ms": cut, "restore-ms": restore, "ns/op": 0} {
					b.ReportMetric(sum.Seconds()*1e3/float64(b.N), unit)
				}
			})
		}
	}
}
