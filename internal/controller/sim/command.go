package sim

import (
	"time"

	"github.com/stet-run/stet/internal/controller/sched"
	"github.com/stet-run/stet/internal/lease"
)

// restoreTime is how long a start takes.
const restoreTime = 300 * time.Millisecond

// command is the model of what package worker does with one.
func (r *run) command(c sched.Command, reply func(sched.Result)) {
	if r.busy[c.ID] {
		r.sim.after(&r.process, 100*time.Millisecond, func() { r.command(c, reply) })
		return
	}
	r.busy[c.ID] = true
	done := func(o sched.Outcome) {
		delete(r.busy, c.ID)
		reply(sched.Result{Outcome: o, Report: r.report()})
	}
	switch in := r.instances[c.ID]; {
	case c.Kind == sched.Start:
		r.start(c, in, done)
	case c.Kind == sched.Kill:
		r.drop(c.ID)
		done(sched.Done)
	case in == nil:
		self := r.owner()
		r.store.read(c.ID, func(h head, ok bool) {
			if ok && h.Owner == self && h.Epoch == c.Epoch {
				r.release(c.ID, h.Epoch, self, done)
			} else {
				done(sched.Stale)
			}
		})
	case in.epoch != c.Epoch || !in.live():
		done(sched.Stale)
	case c.To != lease.Owner{} && r.sim.WarmTime > 0:
		r.sim.after(&r.process, r.sim.WarmTime, func() {
			if r.instances[c.ID] == in && in.live() {
				r.handOver(in, c.To, done)
			} else {
				done(sched.Stale)
			}
		})
	default:
		r.handOver(in, c.To, done)
	}
}

func (r *run) release(id string, epoch uint64, self lease.Owner, done func(sched.Outcome)) {
	r.spent[id] = epoch
	r.store.swap(id, takeover(self, lease.Owner{}), func(_ sched.Head, o sched.Outcome) { done(o) })
}

func (r *run) start(c sched.Command, old *instance, done func(sched.Outcome)) {
	self := r.owner()
	if old != nil && old.epoch >= c.Epoch || self != c.To {
		done(sched.Stale)
		return
	}
	if old != nil {
		r.drop(c.ID)
	}
	restore := func(h sched.Head, o sched.Outcome) {
		if o != sched.Done {
			done(o)
			return
		}
		took := restoreTime
		if c.From != c.To {
			took += r.sim.FetchTime
		}
		r.sim.after(&r.process, took, func() {
			if r.sim.rand.Float64() < r.sim.RestoreFailures {
				r.release(c.ID, h.Epoch, self, func(sched.Outcome) { done(sched.Failed) })
				return
			}
			in := &instance{worker: r.Worker, id: c.ID, lease: self.Lease, epoch: h.Epoch}
			r.instances[c.ID], r.sim.instances[c.ID] = in, append(r.sim.instances[c.ID], in)
			r.sim.checkThaw(in)
			r.rebind(in)
			r.changed()
			done(sched.Done)
		})
	}
	r.store.read(c.ID, func(h head, ok bool) {
		switch {
		case !ok:
			done(sched.Failed)
		case h.Token != c.HeadToken:
			done(sched.Stale)
		case h.Owner == self && h.Epoch > r.spent[c.ID]:
			restore(h.Head, sched.Done)
		default:
			r.store.swap(c.ID, func(h *sched.Head) bool {
				h.Needs = r.Features
				return h.Token == c.HeadToken && takeover(c.From, self)(h)
			}, restore)
		}
	})
}

func (r *run) handOver(in *instance, to lease.Owner, done func(sched.Outcome)) {
	in.leaving = true
	r.store.swap(in.id, func(h *sched.Head) bool {
		ours := h.Epoch == in.epoch && h.Owner.Node == r.Name
		if hand(h, to); to == (lease.Owner{}) {
			h.Phase = sched.Suspended
		}
		return ours
	}, func(_ sched.Head, o sched.Outcome) {
		if o == sched.Failed {
			r.handOver(in, to, done) // Its outcome must be known.
			return
		}
		r.drop(in.id)
		done(o)
	})
}
