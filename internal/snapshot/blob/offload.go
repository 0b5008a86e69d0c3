package blob

import (
	"sync"
	"time"
)

// This file tells whether a store node should code the client's objects. That spares a narrow link their parity, and costs the store half as much again.
// A slow store looks like a narrow link, so it is tried, and kept up only if it is faster.

const (
	// offloadBelow is what a link of 1.5 Gbit/s carries of coded objects, in bytes a second.
	offloadBelow = 100e6
	// offloadGain is by how much it must be faster. A link that is the only limit gives 1.7.
	offloadGain = 1.3
	// A rate is taken over so many uploads and so long a time in which any is under way.
	rateUploads, rateTime = 8, time.Second
)

// An offload measures the uploads of coded objects. With the zero value the client codes them.
type offload struct {
	mu sync.Mutex
	on bool
	// before is the rate to beat during a trial, and otherwise zero. The outcome stands until a time.
	before  float64
	until   time.Time
	retrial time.Duration

	sending, ended int
	last           time.Time // when those changed
	bytes          int
	busy           time.Duration
}

// begin reports whether a node is to code an upload.
func (o *offload) begin(now time.Time) (on bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.advanceLocked(now, 1)
	return o.on
}

func (o *offload) advanceLocked(now time.Time, more int) {
	if o.sending > 0 {
		o.busy += now.Sub(o.last)
	}
	o.sending, o.last = o.sending+more, now
}

// end takes what begin has returned, and the bytes that were stored.
func (o *offload) end(now time.Time, on bool, stored int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.advanceLocked(now, -1)
	if o.ended, o.bytes = o.ended+1, o.bytes+stored; on == o.on {
		if o.ended < rateUploads || o.busy < rateTime {
			return
		}
		o.judgeLocked(now, 1+float64(o.bytes)/o.busy.Seconds())
	}
	o.ended, o.bytes, o.busy = 0, 0, 0
}

func (o *offload) judgeLocked(now time.Time, rate float64) {
	switch {
	case o.before > 0:
		o.retrial = min(max(2*o.retrial, firstRetrial), lastRetrial)
		o.on, o.before, o.until = rate > offloadGain*o.before, 0, now.Add(o.retrial)
	case now.Before(o.until):
	case o.on:
		o.on = false
	case rate < offloadBelow:
		o.on, o.before = true, rate
	}
}
