package engine

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// An alarm that an earlier worker has left is dropped if it is staleAfter overdue. Its thread's id may be another's.
const staleAfter = time.Minute

// An alarm is one that has been set. Monotonic is its time on the host's clock of that name, which means the same to the next worker.
type alarm struct {
	tracee.Alarm
	Monotonic time.Duration
	timer     *time.Timer
}

// setAlarms arranges to end on time the waits that a pause has restarted.
func (t *Tree) setAlarms(alarms []tracee.Alarm) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range alarms {
		if old, set := t.alarms[a.Tid]; set {
			old.timer.Stop()
		}
		left := time.Until(a.At)
		t.alarms[a.Tid] = alarm{a, tracee.Monotonic() + left, time.AfterFunc(left, func() { t.ring(a) })}
	}
}

// cancelAlarms reports whether there were any.
func (t *Tree) cancelAlarms() (had bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range t.alarms {
		a.timer.Stop()
		had = true
	}
	clear(t.alarms)
	return had
}

// noteAlarms leaves the alarms to the next worker, which may not cut the actor before they are due.
func (t *Tree) noteAlarms() {
	t.noting.Lock()
	defer t.noting.Unlock()
	t.mu.Lock()
	alarms := slices.Collect(maps.Values(t.alarms))
	t.mu.Unlock()
	_ = t.config.Sandbox.LeaveNote(sandbox.Alarms, alarms) // As if they had failed to ring.
}

// forgetAlarm takes one that is over out of the note. If it rang again, it could restart the timeout of its thread's next wait.
func (t *Tree) forgetAlarm(a tracee.Alarm) {
	select {
	case t.tracing <- struct{}{}:
		defer func() { <-t.tracing }()
	case <-t.ctx.Done():
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() == nil && t.alarms[a.Tid].Alarm == a { // One that Close has kept from ringing is the next worker's.
		delete(t.alarms, a.Tid)
		t.notes.Go(t.noteAlarms)
	}
}

// resumeAlarms sets those that an earlier worker has left.
func (t *Tree) resumeAlarms() {
	noted, _ := sandbox.ReadNote[[]alarm](t.config.Sandbox, sandbox.Alarms) // As above.
	for _, a := range noted {
		if left := a.Monotonic - tracee.Monotonic(); left > -staleAfter {
			a.At = time.Now().Add(max(left, 0))
			t.setAlarms([]tracee.Alarm{a.Alarm})
		}
	}
}

// ring stops a thread for a moment, which ends its wait. After a failure the wait ends
// at the next cut or by its own timeout.
func (t *Tree) ring(a tracee.Alarm) {
	due, early := a.Due()
	if early && time.Since(a.At) < alone.Limit && t.ctx.Err() == nil {
		time.AfterFunc(time.Millisecond+time.Since(a.At)/2, func() { t.ring(a) })
	} else {
		defer t.forgetAlarm(a)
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
