package sim

import (
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
)

// restoreTime is how long a start takes.
const restoreTime = 300 * time.Millisecond

// command is the model of what package worker does with one.
func (r *run) command(c placement.Command, reply func(placement.Result)) {
	if r.busy[c.ID] {
		r.sim.after(&r.process, 100*time.Millisecond, func() { r.command(c, reply) })
		return
	}
	r.busy[c.ID] = true
	done := func(o placement.Outcome) {
		delete(r.busy, c.ID)
		reply(placement.Result{Outcome: o, Report: r.report()})
	}
	switch in := r.instances[c.ID]; {
	case c.Kind == placement.Start:
		r.start(c, in, done)
	case c.Kind == placement.Kill:
		r.drop(c.ID)
		done(placement.Done)
	case in == nil:
		self := r.owner()
		r.store.read(c.ID, func(h head, ok bool) {
			if ok && h.Owner == self && h.Epoch == c.Epoch {
				r.release(c.ID, h.Epoch, self, done)
			} else {
				done(placement.Stale)
			}
		})
	case in.epoch != c.Epoch || !in.live():
		done(placement.Stale)
	case c.To != lease.Owner{} && r.sim.WarmTime > 0:
		r.sim.after(&r.process, r.sim.WarmTime, func() {
			if r.instances[c.ID] == in && in.live() {
				r.handOver(in, c.To, done)
			} else {
				done(placement.Stale)
			}
		})
	default:
		r.handOver(in, c.To, done)
	}
}

func (r *run) release(id string, epoch uint64, self lease.Owner, done func(placement.Outcome)) {
	r.spent[id] = epoch
	r.store.swap(id, takeover(self, lease.Owner{}), func(_ placement.Head, o placement.Outcome) { done(o) })
}

func (r *run) start(c placement.Command, old *instance, done func(placement.Outcome)) {
	self := r.owner()
	if old != nil && old.epoch >= c.Epoch || self != c.To {
		done(placement.Stale)
		return
	}
	if old != nil {
		r.drop(c.ID)
	}
	restore := func(h placement.Head, o placement.Outcome) {
		if o != placement.Done {
			done(o)
			return
		}
		took := restoreTime
		if c.From != c.To {
			took += r.sim.FetchTime
		}
		r.sim.after(&r.process, took, func() {
			if r.sim.rand.Float64() < r.sim.RestoreFailures {
				r.release(c.ID, h.Epoch, self, func(placement.Outcome) { done(placement.Failed) })
				return
			}
			in := &instance{worker: r.Worker, id: c.ID, lease: self.Lease, epoch: h.Epoch}
			r.instances[c.ID], r.sim.instances[c.ID] = in, append(r.sim.instances[c.ID], in)
			r.sim.checkThaw(in)
			r.rebind(in)
			r.changed()
			done(placement.Done)
		})
	}
	r.store.read(c.ID, func(h head, ok bool) {
		switch {
		case !ok:
			done(placement.Failed)
		case h.Token != c.HeadToken:
			done(placement.Stale)
		case h.Owner == self && h.Epoch > r.spent[c.ID]:
			restore(h.Head, placement.Done)
		default:
			r.store.swap(c.ID, func(h *placement.Head) bool {
				h.Needs = r.Features
				return h.Token == c.HeadToken && takeover(c.From, self)(h)
			}, restore)
		}
	})
}

func (r *run) handOver(in *instance, to lease.Owner, done func(placement.Outcome)) {
	in.leaving = true
	r.store.swap(in.id, func(h *placement.Head) bool {
		ours := h.Epoch == in.epoch && h.Owner.Node == r.Name
		if hand(h, to); to == (lease.Owner{}) {
			h.Phase = placement.Suspended
		}
		return ours
	}, func(_ placement.Head, o placement.Outcome) {
		if o == placement.Failed {
			r.handOver(in, to, done) // Its outcome must be known.
			return
		}
		r.drop(in.id)
		done(o)
	})
}
