package actor

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A meter counts what an instance uses. The kernel keeps most of that, so a later worker needs only the head's last reading.
type meter struct {
	mu      sync.Mutex
	reading heads.Meter
	// started is zero until the instance has read its head. Before is what earlier workers had counted of it by then.
	started time.Time
	before  heads.Use
	// relayed, unless nil, gives the bytes that have passed no link, under this worker.
	relayed atomic.Pointer[func() (sent, received uint64)]
}

func (m *meter) open(last heads.Meter, r record) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reading, m.started = last.For(r.Epoch), cmp.Or(r.Started, time.Now())
	m.before = m.reading.Own
}

// sample takes the memory in a status for that of all the time since the last.
func (m *meter) sample(s Status) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.started.IsZero() {
		return
	}
	own, ran := m.reading.Own, time.Since(m.started).Milliseconds()
	held := float64(s.Memory-s.Cached) / (1 << 20) * float64(ran-own.RanMillis)
	m.reading.Own = own.Max(heads.Use{
		CPUMillis: s.CPUTime.Milliseconds(), RanMillis: ran, MemoryMiBMillis: own.MemoryMiBMillis + int64(held), Stored: m.before.Stored + int64(s.StoredBytes),
	})
}

// MeterRelay has the meter count what traffic gives.
func (in *parts) MeterRelay(traffic func() (sent, received uint64)) { in.meter.relayed.Store(&traffic) }

// Meter returns what the actor has used until now, or zero before Open.
func (in *parts) Meter() heads.Meter {
	in.readStatus()
	var link procfs.NetDevLine
	_ = in.sandbox.InProc(func(dir string) error { // It fails only as the instance ends.
		proc, err := procfs.NewFS(dir)
		if err != nil {
			return err
		}
		devices, err := proc.NetDev()
		link = devices[network.ActorLink]
		return err
	})
	m := &in.meter
	var sent, received uint64
	if relayed := m.relayed.Load(); relayed != nil {
		sent, received = (*relayed)()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.started.IsZero() {
		m.reading.Own = m.reading.Own.Max(heads.Use{
			Sent: int64(link.TxBytes), Received: int64(link.RxBytes), RelaySent: m.before.RelaySent + int64(sent), RelayReceived: m.before.RelayReceived + int64(received),
		})
	}
	return m.reading
}
