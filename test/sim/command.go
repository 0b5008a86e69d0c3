package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

var orderKinds = map[placement.Kind]life.OrderKind{
	placement.Start: life.Start, placement.Salvage: life.Salvage, placement.Prepare: life.Prepare, placement.Drop: life.Drop,
	placement.Stop: life.Stop, placement.ForceStop: life.ForceStop, placement.Evict: life.Evict, placement.Kill: life.Kill,
}

// command turns one of the leader's into an order, as the controller and the worker do between them.
func (r *run) command(c placement.Command, reply func(placement.Result)) {
	if in := r.instances[c.ID]; c.Kind == placement.Evict && !c.Saved && !c.Lags && (!r.storeAway() || in != nil && in.thawed && !in.starved() && !r.life.IsStuck(c.ID)) {
		reply(placement.Result{Outcome: placement.Stale})
		return
	}
	if c.Restart != nil && r.sim.Foresees && slices.Equal(c.Restart.Args, missingProgram) {
		reply(placement.Result{Outcome: placement.BadCommand})
		return
	}
	o := &life.Order{
		Kind: orderKinds[c.Kind], ID: c.ID, Tenant: c.Tenant, Lease: c.To.Lease, Epoch: c.Epoch, HeadToken: c.HeadToken, Handed: c.From == c.To, Unrun: c.Unrun, Failover: c.From != c.To && c.From.Node != "",
		To: heads.Owner(c.To), ToAddress: c.ToAddress, IfIdle: c.IfIdle, IfUnrun: c.Lags && !r.Crawls, OrExit: c.OrExit, CutTime: c.CutTime,
	}
	r.submit(o, func(res life.Reply) {
		result := placement.Result{Report: r.report()}
		if target, ok := errors.AsType[*life.TargetError](res.Err); ok {
			result.TargetFailed, result.TargetAway = true, target.Away()
		}
		if errors.Is(res.Err, life.ErrStale) {
			result.Outcome = placement.Stale
		} else if errors.Is(res.Err, errMissingProgram) {
			result.Outcome = placement.BadCommand
		} else if res.Err != nil {
			result.Outcome, result.Error = placement.Failed, res.Err.Error()
		}
		reply(result)
	})
}

// callTimeout is how long the leader or a worker waits for a worker.
func (w *Worker) callTimeout() time.Duration {
	return 6*time.Second + w.sim.WarmTime + w.sim.FetchTime + 5*w.sim.CutTime + w.Slow + max(0, w.EndsHungUntil-w.sim.now)
}

func (r *run) submit(o *life.Order, reply func(life.Reply)) {
	r.callers[o] = reply
	r.life.Submit(r.clock(), o)
	r.sim.after(&r.process, r.callTimeout(), func() { // Its caller has left by then.
		if r.callers[o] != nil {
			delete(r.callers, o)
			r.life.Withdraw(o)
			r.carryOut()
		}
	})
	r.carryOut()
}

// carryOut does what the worker's state machine asks for.
func (r *run) carryOut() {
	ready := r.life.Ready(r.clock())
	if ready.Changed {
		r.changed()
	}
	for _, p := range ready.Reprieves {
		if in := r.instances[p.ID]; in != nil {
			if in.deadline() <= r.clock() {
				r.sim.Freezes++
			}
			in.reprieve = max(in.reprieve, p.Until)
			r.sim.checkThaw(in)
		}
	}
	for _, s := range ready.Steps {
		t := &task{run: r, Step: s}
		r.tasks[s] = t
		r.sim.after(&r.process, 0, t.begin)
	}
	for _, s := range ready.Canceled {
		r.tasks[s].cancel()
	}
	for _, res := range ready.Replies {
		if reply := r.callers[res.Order]; reply != nil {
			delete(r.callers, res.Order)
			reply(res)
		}
	}
	r.wakeAt(min(r.holder.Next(), r.life.Next()))
}
