// Package wallclock tells the time by most of the cluster's clocks, for a span that begins on one machine and ends on another.
// No lease or commit may rest on it. Until [Agree] is called it is this machine's clock.
package wallclock

import (
	"sync/atomic"
	"time"
)

const (
	// Tolerance is the difference up to which two clocks count as the same. A reading takes time to arrive.
	Tolerance = 2 * time.Second
	// slowest is the longest round trip whose answer is believed.
	slowest = Tolerance / 2
)

// An agreement says by how much this machine's clock was behind at one instant.
type agreement struct {
	at  time.Time
	lag time.Duration
}

var last atomic.Pointer[agreement]

// Now returns the present.
func Now() time.Time {
	now := time.Now()
	return now.Round(0).Add(Lag(now))
}

// Agreed reports whether this process has been told the time.
func Agreed() bool { return last.Load() != nil }

// Lag returns by how much a reading of this machine's clock was behind. If that is as [time.Now] gave it,
// its monotonic part shows any step between it and the last call of [Agree].
func Lag(reading time.Time) time.Duration {
	a := last.Load()
	if a == nil {
		return 0
	}
	step := reading.Round(0).Sub(a.at) - reading.Sub(a.at)
	if lag := a.lag - step; lag.Abs() > Tolerance {
		return lag
	}
	return 0
}

// Agree takes the present in milliseconds since 1970, or 0 if it is unknown, from the answer to a request that was sent at that time.
func Agree(presentMs int64, sent time.Time) {
	if presentMs == 0 || time.Since(sent) > slowest {
		return
	}
	now := time.Now()
	last.Store(&agreement{now, time.UnixMilli(presentMs).Sub(now)})
}
