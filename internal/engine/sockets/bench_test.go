package sockets_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// BenchmarkPause reports the whole pause of a small program with that many connections.
func BenchmarkPause(b *testing.B) {
	for _, c := range []struct {
		where string
		n     int
	}{
		{"inside", 0}, {"inside", 10}, {"inside", 450}, {"inside", 4500}, {"outside", 10}, {"outside", 600}, {"outside", 6000}, {"queued", 10},
		{"unix", 450}, {"unix", 4500}, {"pairs", 450}, {"pairs", 4500}, {"udp", 900}, {"udp", 9000}, {"listeners", 900}, {"listeners", 9000},
	} {
		b.Run(fmt.Sprint(c.where, c.n), func(b *testing.B) {
			accepted := c.n
			if c.where == "queued" {
				accepted = 0
			}
			a, out := start(b, "inet", "crowd", fmt.Sprint(accepted), c.where)
			out.Expect("listening")
			if c.where == "outside" || c.where == "queued" {
				ns := netNS(b, a)
				for range c.n {
					dial(b, ns)
				}
			}
			out.Expect("ready")
			measure(b, a)
		})
	}
	b.Run("traffic", func(b *testing.B) {
		a, out := start(b, "traffic", "0")
		out.Expect("ready")
		measure(b, a)
	})
}

func measure(b *testing.B, a *enginetest.Actor) {
	a.Cut()
	var pauses []time.Duration
	for b.Loop() {
		pauses = append(pauses, a.Cut().Pause)
	}
	slices.Sort(pauses)
	b.ReportMetric(pauses[len(pauses)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(pauses[len(pauses)*99/100].Seconds()*1e3, "p99-ms")
	began := time.Now()
	a.Failover()
	b.ReportMetric(time.Since(began).Seconds()*1e3, "failover-ms")
}
