package worker

import (
	"cmp"
	"time"

	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

const (
	// An actor is busy, or hot, from when it changes so many bytes a second until it changes seven eighths of that.
	busyRate, hotRate = 1 << 20, heads.HotRate
	// Those rates, and the load on a worker's processors, are averages over about so many seconds.
	// So an actor that works in bursts stays hot between them.
	paceSamples = 30
)

// A pace has running averages of the bytes that an instance changes in a second, and of those by which it outgrows its largest size so far.
type pace struct {
	rate, growth float64
	largest      int64
	// samples counts those that the averages have, and waited those since.
	samples, waited int
}

func exceeds(rate, limit float64, did bool) bool { return rate > limit || did && rate > limit*7/8 }

// notePace takes a sample, and reports whether the instance's pace is to be reported anew. It leaves out the first cut, which may be a full one.
// A cut's bytes are spread over the wait for it, up to paceSamples: a later cut hides what has been rewritten.
// Until the average has had its time, the instance does not say that it is not hot.
func (u *usage) notePace(s actor.Status, interval time.Duration) bool {
	if u.checkpoints == 0 {
		return false
	}
	if u.pace.waited++; s.Cuts == u.checkpoints && cutAge(s, u.sampled) > 0 {
		return false
	}
	size := u.memory + u.disk
	grown := max(0, size-cmp.Or(u.pace.largest, size))
	bytes, seconds := float64(s.ChangedBytes-u.changed), float64(min(u.pace.waited, paceSamples))
	rewritten := bytes - float64(grown) - u.pace.growth*paceSamples
	if u.memory > 0 && 2*rewritten >= float64(u.memory) && interval > 0 {
		// No cut holds more than all of the actor, so this one gives only a least rate, which needs no average.
		seconds = min(seconds, max(1, interval.Seconds()))
		u.pace.rate = max(u.pace.rate, min(bytes/seconds, 2*hotRate))
	}
	changed := bytes / seconds
	for ; u.pace.waited > 0; u.pace.waited-- {
		u.pace.rate += (changed - u.pace.rate) / paceSamples
		u.pace.growth -= u.pace.growth / paceSamples
		u.pace.samples++
	}
	u.pace.growth += float64(grown) / paceSamples
	u.pace.largest = max(u.pace.largest, size)
	wasBusy, wasHot := u.busy, u.hot != nil && *u.hot
	u.busy = exceeds(u.pace.rate, busyRate, wasBusy)
	hot := exceeds(u.pace.rate-u.pace.growth, hotRate, wasHot) // What it has only filled will not come again.
	if hot == wasHot && (u.hot != nil || u.pace.samples < paceSamples) {
		return u.busy != wasBusy
	}
	u.hot = &hot
	return true
}
