// Package wallclock tells the time by most of the cluster's clocks, for a span that begins on one machine and ends on another.
// No safety may rest on it. Until [Agree] is called it is this machine's clock.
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

// correction is what this machine's clock lacks.
var correction atomic.Int64

// Now returns the present. A step of this machine's clock shows in it until the next call of [Agree].
func Now() time.Time { return time.Now().Round(0).Add(time.Duration(correction.Load())) }

// Agree takes the present in milliseconds since 1970, or 0 if it is unknown, from the answer to a request that was sent at that time.
func Agree(presentMs int64, sent time.Time) {
	if presentMs == 0 || time.Since(sent) > slowest {
		return
	}
	lack := time.Until(time.UnixMilli(presentMs))
	if lack.Abs() <= Tolerance {
		lack = 0
	}
	correction.Store(int64(lack))
}
