package snapshot

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A hotMemory is rewritten as the benchmark's hot agent rewrites its own, and compresses as that does.
type hotMemory struct {
	bytes  []byte
	random *rand.Rand
	source *rand.ChaCha8
}

const hotChunk = 16 << 10

func (m *hotMemory) renew(chunk int) {
	for p := m.bytes[chunk*hotChunk:][:hotChunk]; len(p) > 0; p = p[64:] {
		_, _ = m.source.Read(p[:32])
	}
}

// run rewrites what the agent would in 3 s.
func (m *hotMemory) run() {
	chunks := len(m.bytes) / hotChunk
	for range chunks * 77 / 100 {
		u := m.random.Float64()
		m.renew(int(float64(chunks)*u*u*u) * 1000003 % chunks)
	}
}

func (m *hotMemory) ReadAt(p []byte, off int64) (int, error) { return copy(p, m.bytes[off:]), nil }

func processorTime(b *testing.B, work func()) time.Duration {
	var before, after unix.Rusage
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
	work()
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// BenchmarkHotCuts weighs what the spool's dead pages save each cut against what they cost a takeover.
func BenchmarkHotCuts(b *testing.B) {
	const size, warmUp, cuts = 512 << 20, 6, 10
	for b.Loop() {
		p := newPair(b)
		m := &hotMemory{make([]byte, size), rand.New(rand.NewPCG(1, 2)), rand.NewChaCha8([32]byte{})}
		for chunk := range size / hotChunk {
			m.renew(chunk)
		}
		var spooling time.Duration
		var sent, held uint64
		for n := range warmUp + cuts {
			m.run()
			cut := p.cut()
			cut.Changes = []page.Change{{Space: "hot", Written: span(0, size/page.Size), Data: m}}
			var offer *Offer
			var stats Stats
			var err error
			took := processorTime(b, func() { offer, stats, err = p.Spool(bg, cut, func(string) {}) })
			must(b, err)
			if p.deliver(offer); n >= warmUp {
				spooling, sent, held = spooling+took, sent+stats.StoredBytes, held+offer.size()
			}
		}
		b.ReportMetric(spooling.Seconds()/cuts, "core-s/cut")
		b.ReportMetric(float64(sent)/cuts/1e6, "MB/cut")
		b.ReportMetric(float64(held)/cuts/1e6, "MB-held")
		b.ReportMetric(processorTime(b, func() {
			g, err := p.follower.Over(p.all).Packs.WithRing(p.Head().Ring).Open(bg, p.follower.Provisional().Manifest)
			must(b, err)
			must(b, g.Space("hot").Load(bg, page.All(), func([]byte, uint64) error { return nil }))
		}).Seconds(), "core-s/restore")
		cut := p.claim()
		var stored Stats
		b.ReportMetric(processorTime(b, func() {
			var err error
			_, stored, err = p.follower.Store(bg, p.storedHead(), cut, blob.Direct)
			must(b, err)
		}).Seconds(), "core-s/takeover")
		b.ReportMetric(float64(stored.StoredBytes)/1e6, "MB/takeover")
	}
}
