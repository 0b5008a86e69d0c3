package relay

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// BenchmarkEgress reports the processor time that a MiB takes in both ends, a worker and an egress node together.
func BenchmarkEgress(b *testing.B) {
	far, transport, _ := throughEgress(b.Context(), b)
	c, program := connected(b)
	go func() {
		_ = tunnel.Run(b.Context(), tunnel.NewCovered(c.socket, tunnel.Retained, nil), transport, silence)
	}()
	spent := func() int64 {
		var usage syscall.Rusage
		check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	for name, ends := range map[string][2]net.Conn{"down": {far, program}, "up": {program, far}} {
		b.Run(name, func(b *testing.B) {
			sent, got, before := make([]byte, 1<<20), make([]byte, 1<<20), spent()
			go func() {
				for range b.N {
					_, _ = ends[0].Write(sent)
				}
			}()
			for range b.N {
				_, err := io.ReadFull(ends[1], got)
				check(b, err)
			}
			b.SetBytes(1 << 20)
			b.ReportMetric(float64(spent()-before)/1e3/float64(b.N), "cpu-us/MiB")
		})
	}
}
