package engine

import (
	"errors"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/policy"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// setAlarms arranges to end on time the waits that a pause or a freeze has restarted.
func (t *Tree) setAlarms(alarms []tracee.Alarm) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range alarms {
		if old := t.alarms[a.Tid]; old != nil {
			old.Stop()
		}
		t.alarms[a.Tid] = time.AfterFunc(time.Until(a.At), func() { t.ring(a) })
	}
}

func (t *Tree) cancelAlarms() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, timer := range t.alarms {
		timer.Stop()
	}
	clear(t.alarms)
}

// FindAlarms sees to the waits that another process has restarted: an earlier worker, or the watchdog in a
// freeze. Call it after a thaw. It waits for a pause to end.
func (t *Tree) FindAlarms() {
	tids, _ := t.config.Sandbox.Cgroup().Threads() // An actor that is gone has none.
	if len(tids) <= 1 {
		return // Init needs no alarm.
	}
	if !tracee.CanLeaveSleepers() {
		t.stopBriefly(0, tracee.Options{Limit: policy.FirstLimit})
		return
	}
	select {
	case t.tracing <- struct{}{}:
		defer func() { <-t.tracing }()
	case <-t.ctx.Done():
	}
	if t.ctx.Err() == nil {
		t.setAlarms(tracee.FindAlarms(tids, t.describe(alone).ClockOffset))
	}
}

// ring stops a thread for a moment, which ends its wait. After a failure the wait ends
// at the next cut or by its own timeout.
func (t *Tree) ring(a tracee.Alarm) {
	due, early := a.Due()
	if early && time.Since(a.At) < alone.Limit && t.ctx.Err() == nil {
		time.AfterFunc(time.Millisecond+time.Since(a.At)/2, func() { t.ring(a) })
	}
	if due {
		t.stopBriefly(a.Tid, alone)
	}
}

// stopBriefly stops a thread, or the tree if tid is 0 or a debugger has that thread, and lets go at once.
func (t *Tree) stopBriefly(tid pidns.HostPID, options tracee.Options) {
	p, err := t.stop(t.ctx, tid, options)
	if err == nil {
		_ = p.end(false)
	} else if tid != 0 && errors.Is(err, tracee.ErrDebugged) {
		t.stopBriefly(0, tracee.Options{Limit: policy.FirstLimit})
	}
}
