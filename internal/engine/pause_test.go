package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// BenchmarkPause measures how the pause grows with the number of processes and threads.
func BenchmarkPause(b *testing.B) {
	for _, size := range [][2]int{{1, 1}, {1, 50}, {1, 500}, {50, 1}} {
		b.Run(fmt.Sprintf("processes=%d/threads=%d", size[0], size[1]), func(b *testing.B) {
			a := enginetest.New(b)
			a.StartC("testdata/crowd.c", fmt.Sprint(size[0]), fmt.Sprint(size[1])).Expect("ready\n")
			a.Cut()
			var pauses []time.Duration
			for b.Loop() {
				pauses = append(pauses, a.Cut().Pause)
			}
			slices.Sort(pauses)
			b.ReportMetric(pauses[len(pauses)/2].Seconds()*1e3, "ms/p50")
			b.ReportMetric(pauses[len(pauses)*99/100].Seconds()*1e3, "ms/p99")
			b.ReportMetric(float64(len(a.Last.State)), "B/state")
		})
	}
}
