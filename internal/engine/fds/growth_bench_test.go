package fds_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// BenchmarkGrowth times each kind of state at a usual count and at ten times that. Neither time may grow faster.
func BenchmarkGrowth(b *testing.B) {
	program := enginetest.CompileC(b, "testdata/growth.c")
	for _, kind := range []struct {
		name  string
		usual int
	}{
		{"files", 1000}, {"system_files", 500}, {"deleted", 200}, {"directories", 500}, {"flocks", 500}, {"ranges", 1000},
		{"pipes", 500}, {"unread_pipes", 100}, {"fifos", 200}, {"epoll_entries", 1000}, {"epolls", 200}, {"timerfds", 500},
		{"memfds", 200}, {"terminals", 20}, {"watches", 2000}, {"system_watches", 500},
	} {
		for _, count := range []int{kind.usual, 10 * kind.usual} {
			b.Run(fmt.Sprint(kind.name, "/", count), func(b *testing.B) {
				a := enginetest.New(b)
				a.Install("/app/program", program)
				a.Start("/app/program", kind.name, fmt.Sprint(count)).Expect("ready\n")
				var pauses, restores []time.Duration
				for b.Loop() {
					a.Cut()
					pauses = append(pauses, a.Cut().Pause)
					a.Kill()
					began := time.Now()
					a.Failover()
					restores = append(restores, time.Since(began))
				}
				b.ReportMetric(slices.Min(pauses).Seconds()*1000, "pause-ms")
				b.ReportMetric(slices.Min(restores).Seconds()*1000, "restore-ms")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
