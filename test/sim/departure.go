package sim

import (
	"context"
	"time"

	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file has the steps of a life that go through the instance's saver, as they do in package actor.

// A lastJob is the held cut of a departure.
type lastJob struct {
	over bool
	// then, if not nil, hears the job's outcome.
	then func(save.Outcome)
}

// onSaver reports whether the task is one of those.
func (t *task) onSaver(sv *saver) bool {
	finish := func(o save.Outcome) { t.finish(life.Result{Head: o.Head, Err: o.Err}) }
	switch t.Kind {
	case life.Round:
		if sv.departed {
			sv.departed = false
			sv.tell((*save.Machine).Return)
		}
		t.submit(sv, &save.Job{Purpose: save.Round}, finish)
	case life.Depart:
		t.submit(sv, &save.Job{Purpose: save.Flush}, func(o save.Outcome) {
			if o.Err != nil || !t.canceled {
				sv.departed = o.Err == nil
				finish(o)
			}
		})
	case life.Cut:
		t.hold(sv)
	case life.Fence:
		t.depart(sv, func() { t.onModel(sv.in) })
	case life.Commit:
		if c := sv.in.cut; c == nil {
			t.sim.violate("%s is handed over without a last cut", t.ID)
			t.fail(errInjected)
			break
		} else if t.Owner.Node != c.rebuiltOn {
			t.sim.violate("%s is handed to %q, and was rebuilt on %q", t.ID, t.Owner.Node, c.rebuiltOn)
		}
		sv.last.then = finish
		sv.tell(func(m *save.Machine) { m.HandOver(t.Owner, t.Accepts) })
	case life.Exit, life.Terminate:
		t.submit(sv, &save.Job{Purpose: save.Flush}, func(o save.Outcome) {
			if o.Err != nil {
				finish(o)
				return
			} else if sv.storing != nil {
				t.sim.violate("%s commits its exit beside another upload", t.ID)
			}
			t.onModel(sv.in)
		})
	case life.Thaw:
		thaw := func(save.Outcome) {
			sv.departed, sv.last = false, nil
			sv.tell((*save.Machine).Return)
			t.onModel(sv.in)
		}
		if sv.last == nil || sv.last.over {
			thaw(save.Outcome{})
			break
		}
		sv.last.then = thaw
		sv.tell((*save.Machine).CallOff)
	default:
		return false
	}
	return true
}

// depart calls then once a departure has begun, unless the task is over by then.
func (t *task) depart(sv *saver, then func()) {
	if sv.departed {
		then()
		return
	}
	t.withdraw = func() {
		sv.tell(func(m *save.Machine) {
			sv.departed = false
			m.Return()
		})
		t.sim.after(&t.process, time.Millisecond, func() { t.fail(context.Canceled) })
	}
	sv.tell(func(m *save.Machine) {
		m.Depart(func() {
			sv.departed = true
			t.sim.after(&t.process, 0, func() {
				if !t.canceled {
					t.withdraw = nil
					then()
				}
			})
		})
	})
}

// submit gives the machine a job. Only a Last outlasts the cancellation of its task.
func (t *task) submit(sv *saver, job *save.Job, then func(save.Outcome)) {
	job.Caller = t
	job.Then = func(o save.Outcome) {
		t.sim.after(&t.process, 0, func() {
			if job.Purpose == save.Last || !t.over {
				t.withdraw = nil
				then(o)
			}
		})
	}
	t.withdraw = func() {
		sv.tell(func(m *save.Machine) { m.Cancel(job, context.Canceled) })
		if job.Purpose != save.Last {
			t.sim.after(&t.process, time.Millisecond, func() { t.fail(context.Canceled) })
		}
	}
	sv.tell(func(m *save.Machine) { m.Submit(job) })
}

func (t *task) hold(sv *saver) {
	last := &lastJob{then: func(o save.Outcome) { t.fail(o.Err) }}
	sv.last = last
	job := &save.Job{Purpose: save.Last, Held: func(kept heads.Kept) {
		last.then = nil
		t.sim.after(&t.process, 0, func() { t.finish(life.Result{Cut: kept}) })
	}}
	t.submit(sv, job, func(o save.Outcome) {
		last.over = true
		if last.then != nil {
			last.then(o)
		}
	})
}
