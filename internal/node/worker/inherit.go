package worker

import (
	"encoding/json"
	"log/slog"
	"sync"
	"sync/atomic"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/lease"
)

// An inheritance is the lease of the last worker. Its actors run on under it, unsaved,
// for as long as this one cannot reach the store to open another.
type inheritance struct {
	*tenure
	lease.Bequest
	// granted is closed by grant, once the controllers have renewed it.
	granted chan struct{}
	grant   func()
	// found is set once the instances that run under it are known.
	found atomic.Bool
}

func newInheritance(note string) *inheritance {
	h := &inheritance{granted: make(chan struct{})}
	if json.Unmarshal([]byte(note), &h.Bequest) != nil {
		h.Bequest = lease.Bequest{} // The last worker has left none.
	}
	h.tenure = newTenure(h.Lease)
	h.grant = sync.OnceFunc(func() {
		slog.Warn("no new lease yet, for want of the store: the actors run on under the last one", "lease", h.Lease)
		close(h.granted)
	})
	return h
}

// bequeath leaves b for the next worker.
func (w *worker) bequeath(b lease.Bequest) error {
	note, err := json.Marshal(b)
	if err != nil {
		return err
	}
	return w.host.SetNote(string(note))
}

// carryOn has the recovered instances that ran under the inherited lease reported and heard under it.
// One that was being handed over has been taken from that lease, and waits for the store.
func (w *worker) carryOn() {
	h := w.inherited
	if h.Lease == "" {
		return
	}
	var heirs []*running
	for _, r := range w.all() {
		if w.host.Admitted(r.ID(), h.Lease) && r.tenure.CompareAndSwap(nil, h.tenure) {
			heirs = append(heirs, r)
		}
	}
	h.found.Store(true)
	w.changed()
	go func() {
		select {
		case <-h.granted:
		case <-w.ctx.Done():
			return
		}
		for _, r := range heirs {
			if r.tenure.Load() == h.tenure {
				r.connections.Start()
			}
		}
	}()
}

// reportInheritedLocked returns the report for a renewal of the inherited lease, or nil if there is none yet.
func (w *worker) reportInheritedLocked() *v1.Report {
	h := w.inherited
	if !h.found.Load() {
		return nil
	}
	report := w.reportLocked()
	report.Lease = h.Lease
	for _, e := range w.lives.node.Unclaimed() {
		if r := w.lives.built[e.ID]; r.tenure.Load() == h.tenure {
			report.Instances = append(report.Instances, &v1.Report_Instance{Id: e.ID, Epoch: e.Epoch, MemoryBytes: r.usage.memory, DiskBytes: r.usage.disk})
		}
	}
	return report
}
