package worker

import (
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

const (
	// An actor is busy, or hot, from when it changes so many bytes a second until it changes three quarters of that.
	busyRate, hotRate = 1 << 20, heads.HotRate
	// Those rates, and the load on a worker's processors, are averages over about so many seconds.
	// So an actor that works in bursts stays hot between them.
	paceSamples = 30
)

// A pace is a running average of the bytes that an instance changes in a second.
type pace struct {
	rate    float64
	samples int
}

func (p pace) exceeds(rate float64, did bool) bool { return p.rate > rate || did && p.rate > rate*3/4 }

// notePace takes a sample, and reports whether the instance's pace is to be reported anew. It leaves out the first cut, which may be a full one,
// and the wait for a cut that is late. Until the average has had its time, the instance does not say that it is not hot.
func (u *usage) notePace(s actor.Status) bool {
	if u.checkpoints == 0 || u.late && s.Cuts == u.checkpoints {
		return false
	}
	u.pace.rate += (float64(s.ChangedBytes-u.changed) - u.pace.rate) / paceSamples
	u.pace.samples++
	wasBusy, wasHot := u.busy, u.hot != nil && *u.hot
	u.busy = u.pace.exceeds(busyRate, wasBusy)
	hot := u.pace.exceeds(hotRate, wasHot)
	if hot == wasHot && (u.hot != nil || u.pace.samples < paceSamples) {
		return u.busy != wasBusy
	}
	u.hot = &hot
	return true
}
