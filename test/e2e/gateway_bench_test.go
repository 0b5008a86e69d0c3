package e2e

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// BenchmarkReplies times requests through the gateway, each of which changes the actor's memory and a file.
func BenchmarkReplies(b *testing.B) {
	c := localtest.Start(b, "--workers", "1")
	for _, durable := range []bool{false, true} {
		url := runCounter(c, fmt.Sprint("durable-", durable), fmt.Sprint("--durable-replies=", durable))
		for _, clients := range []int{1, 16} {
			b.Run(fmt.Sprintf("durable=%v/clients=%d", durable, clients), func(b *testing.B) {
				took := make([]time.Duration, b.N)
				var next atomic.Int64
				var seen sync.Map
				var wg sync.WaitGroup
				for range clients {
					wg.Go(func() {
						for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
							began := time.Now()
							n, err := localtest.Fetch(b.Context(), url+"/add")
							took[i] = time.Since(began)
							if _, again := seen.LoadOrStore(n, true); err != nil || again {
								b.Errorf("got %q, %v", n, err)
							}
						}
					})
				}
				wg.Wait()
				slices.Sort(took)
				b.ReportMetric(took[b.N/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(took[b.N*99/100].Seconds()*1000, "p99-ms")
			})
		}
		b.Run(fmt.Sprintf("durable=%v/256MB", durable), func(b *testing.B) {
			b.SetBytes(256e6)
			for b.Loop() {
				if got, err := localtest.Fetch(b.Context(), url+"/bytes/1000000"); err != nil || len(got) != 256e6 {
					b.Fatalf("got %d bytes, %v", len(got), err)
				}
			}
		})
	}
}
