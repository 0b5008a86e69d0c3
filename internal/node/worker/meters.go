package worker

import (
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// meter returns what the instance has used, or zero if it does not count that yet.
func (r *running) meter() heads.Meter {
	if in, ok := r.Instance.(interface{ Meter() heads.Meter }); ok {
		return in.Meter()
	}
	return heads.Meter{}
}

// keepMeters lets the actors' counters outlive the host.
func (w *worker) keepMeters() error {
	feed.KeepMeters(w.ctx, w.store, w.Name, func() (samples []feed.Sample) {
		for _, r := range w.all() {
			if m := r.meter(); m.Epoch != 0 {
				samples = append(samples, feed.Sample{Actor: r.ID(), Meter: m, Committed: r.handedOver.Load})
			}
		}
		return samples
	})
	return nil
}
