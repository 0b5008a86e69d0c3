package engine

import (
	"errors"
	"time"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// setAlarms arranges to end on time the waits that a pause has restarted.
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

// ring stops a thread for a moment, which ends its wait. After a failure the wait ends
// at the next cut or by its own timeout.
func (t *Tree) ring(a tracee.Alarm) {
	due, early := a.Due()
	if early && time.Since(a.At) < alone.Limit && t.ctx.Err() == nil {
		time.AfterFunc(time.Millisecond+time.Since(a.At)/2, func() { t.ring(a) })
	}
	if !due {
		return
	}
	p, err := t.stop(t.ctx, a.Tid, alone)
	if errors.Is(err, tracee.ErrDebugged) {
		p, err = t.stop(t.ctx, 0, tracee.Options{Limit: firstLimit})
	}
	if err == nil {
		_ = p.end(false)
	}
}
