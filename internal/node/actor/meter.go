package actor

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// meterFile has the last reading of an instance's meter. Its head has only that of its last commit.
const meterFile = "meter.json"

// A reading waits for keepPatience at most to be in that file, so that a disk which hangs holds up no caller.
const keepPatience = 250 * time.Millisecond

// A meter counts what an instance uses. The kernel keeps most of that, and a later worker finds the rest in meterFile.
type meter struct {
	mu      sync.Mutex
	reading heads.Meter
	// started is zero until the instance has read its head. Before is what earlier workers had counted of it by then.
	started time.Time
	before  heads.Use
	// relayed, unless nil, gives the bytes that have passed no link, under this worker.
	relayed atomic.Pointer[func() (sent, received uint64)]
	// keeping has room for the one write of meterFile that may be under way.
	keeping chan struct{}
	// closed says that the file is written no more.
	closed bool
}

func (m *meter) open(last heads.Meter, r record, path string) {
	kept, _ := statefile.Load[heads.Use](path) // A new instance has none.
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reading, m.started = last.For(r.Epoch), cmp.Or(r.Started, time.Now())
	m.reading.Own = m.reading.Own.Max(kept)
	m.before, m.keeping = m.reading.Own, make(chan struct{}, 1)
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

// Meter returns what the actor has used until now, or zero before Open. A later worker counts on from there.
func (in *saver) Meter() heads.Meter {
	reading := in.readMeter()
	if reading.Epoch != 0 {
		in.meter.keep(in.path(meterFile))
	}
	return reading
}

// keep writes the newest reading to path. Precondition: the meter is open.
func (m *meter) keep(path string) {
	written, late := make(chan struct{}), time.After(keepPatience)
	select {
	case m.keeping <- struct{}{}:
	case <-late:
		return
	}
	go func() {
		m.mu.Lock()
		own, closed := m.reading.Own, m.closed
		m.mu.Unlock()
		if !closed {
			_ = statefile.SaveUntilReboot(path, own) // Without it, a later worker counts on from the head.
		}
		<-m.keeping
		close(written)
	}()
	select {
	case <-written:
	case <-late:
	}
}

// close returns once the file is written no more. A later write would keep the instance's directory from being removed,
// or be taken for a reading of the next instance there.
func (m *meter) close() {
	m.mu.Lock()
	keeping := m.keeping
	m.closed = true
	if m.mu.Unlock(); keeping != nil {
		keeping <- struct{}{}
		<-keeping
	}
}

// readMeter is Meter for a commit, which keeps the reading itself.
func (in *saver) readMeter() heads.Meter {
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
