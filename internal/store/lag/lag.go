// Package lag measures how long a process's goroutines wait for a processor.
//
// A node that lags takes on less work, and blames its peers less for their silence: their answers may be waiting in its own queue.
package lag

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// Period is the time between samples.
const Period = 100 * time.Millisecond

// A Meter holds the recent lag. The zero value reads zero until it is run. Goroutines may share it.
type Meter struct {
	recent atomic.Int64
	// due is when the present sample should end, or nil.
	due atomic.Pointer[time.Time]
}

// Run takes samples until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	defer m.due.Store(nil)
	for {
		wait := timers.UntilBeat(Period)
		m.due.Store(new(time.Now().Add(wait)))
		if timers.Sleep(ctx, wait) != nil {
			return
		}
		runtime.Gosched() // A timer jumps the run queue. What the network wakes does not.
		m.recent.Store(int64(max(time.Duration(m.recent.Load())*3/4, time.Since(*m.due.Load()))))
	}
}

// Recent returns the greatest lag of late. A sample that is overdue counts already.
func (m *Meter) Recent() time.Duration {
	recent := time.Duration(m.recent.Load())
	if due := m.due.Load(); due != nil {
		return max(recent, time.Since(*due))
	}
	return recent
}
