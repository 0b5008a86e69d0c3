package worker

import (
	"encoding/json"
	"log/slog"
	"sync"
	"time"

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
}

func newInheritance(note string) *inheritance {
	h := &inheritance{granted: make(chan struct{})}
	if json.Unmarshal([]byte(note), &h.Bequest) != nil {
		h.Bequest = lease.Bequest{} // The last worker has left none.
	}
	h.tenure = newTenure(h.Lease)
	h.grant = sync.OnceFunc(func() {
		slog.Warn("no new lease yet, as the store or this start is slow: the actors run on under the last one", "lease", h.Lease)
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
	var ids []string
	for _, r := range w.all() {
		if w.host.Admitted(r.ID(), h.Lease) && r.tenure.CompareAndSwap(nil, h.tenure) {
			heirs, ids = append(heirs, r), append(ids, r.ID())
		}
	}
	go func() {
		select {
		case <-h.granted:
		case <-w.ctx.Done():
			return
		}
		w.lives.tell(func(time.Duration) { w.lives.node.Inherit(h.Lease, ids) })
		for _, r := range heirs {
			if r.tenure.Load() == h.tenure {
				r.connections.Start()
			}
		}
	}()
}
