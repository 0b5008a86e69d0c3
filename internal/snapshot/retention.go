package snapshot

import (
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A retention retires a writer's generations. Until its worker has been told the time, the dates
// of their cuts may be anything, and so it times them itself on the monotonic clock.
type retention struct {
	agreed func() bool
	// undated is the last generation that was cut before the worker was told.
	undated uint64
	// old is the newest generation that has been there for [heads.KeepFor], and young are the later ones.
	old   uint64
	young []sighting
}

type sighting struct {
	generation uint64
	at         time.Time
}

// retire drops from h, which has just been given a generation, those that retention no longer covers.
func (r *retention) retire(h *heads.Head, hold []uint64, now time.Time) {
	if !r.agreed() {
		r.undated = h.Generation
	}
	if r.undated <= r.old {
		h.Retire(hold)
		return
	}
	for r.young = append(r.young, sighting{h.Generation, now}); now.Sub(r.young[0].at) >= heads.KeepFor; r.young = r.young[1:] {
		r.old = r.young[0].generation
	}
	h.RetireBefore(r.old, hold)
}
