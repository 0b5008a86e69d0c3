package life

import (
	"slices"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

const (
	// standbyLife and moveLife are how long a frozen copy waits for its head. A standby waits for a lease to end,
	// and the limit on failovers can delay it further. The target of a move waits only for one swap.
	standbyLife, moveLife = time.Minute, 10 * time.Second
	// secondChance is what is left of that after a Start that failed. The leader comes again at once, or not at all.
	secondChance = 2 * time.Second
)

// start carries out a Start: it claims the head, unless a move has handed that over, and then runs the actor.
func (l *life) start(o *Order) {
	self := l.node.self
	switch {
	case l.state.thawed() && l.plan.Epoch < o.Epoch:
		l.again(heads.ErrFenced) // The head has moved on from it.
		return
	case l.state.thawed() || !l.node.grants(o.Lease) || l.node.cordon != 0 && !o.Handed:
		l.finish(ErrStale)
		return
	case l.state == Gone:
		l.become(Starting)
	}
	l.expiry = min(l.expiry, l.node.now+secondChance)
	l.do(Step{Kind: Read, TakesOver: true}, func(r Result) {
		seen, why, epoch := r.Head, Recovery, r.Head.Epoch+1
		handed := seen.Owner == self && seen.Epoch > l.spent
		cut := r.Provisional
		if handed {
			why, epoch = Move, seen.Epoch
		} else if seen.State == heads.Suspended {
			why = Resume
		}
		refusal := l.reserve(seen) // One that has been handed over has nowhere else to go.
		swapped := func(r Result) {
			if r.Err != nil {
				l.finish(r.Err)
			} else {
				l.launch(r.Head, Plan{Why: why, Due: seen.Due})
			}
		}
		switch {
		case r.Err != nil:
			l.finish(r.Err)
		case !seen.StandsAs(o.HeadToken):
			l.finish(ErrStale)
		case seen.Owner == self && seen.Epoch == l.ahead && l.told != l.ahead: // The leader may not have heard of its end. The reply says so.
			l.told = l.ahead
			l.finish(ErrStale)
		case !handed && l.node.cordon != 0:
			l.finish(ErrStale)
		case !handed && refusal != nil:
			l.finish(refusal)
		case !l.admits(epoch):
			l.spent, l.node.ready.Changed = epoch, true // It never runs, so nothing is lost.
			l.fail(ErrStale)
		case l.state == Frozen && !l.plan.is(epoch, successorOf(seen, cut)):
			l.again(ErrUnused)
		case cut.Follows(seen):
			l.adopt(o, seen, cut)
		case handed && seen.Unrun && l.state == Frozen: // If that fails, the copy stays.
			l.do(Step{Kind: Accept, Epoch: epoch, Owner: self, Head: seen, Tag: r.Tag}, swapped)
		case handed:
			l.launch(seen, Plan{Why: why})
		default:
			l.do(l.claimOf(o, seen), swapped)
		}
	})
}

// claimOf returns the swap of a Start. It lands on exactly the head that was seen, so the copy is still the one to run.
func (l *life) claimOf(o *Order, seen heads.Head) Step {
	seen.Grant = o.Grant
	return Step{Kind: Claim, Head: seen, Owner: l.node.self, Unrun: o.Unrun || l.unrun(seen)}
}

// launch runs the instance that head gives to this worker. The plan has only the occasion.
func (l *life) launch(head heads.Head, plan Plan) {
	l.own(head)
	l.node.setOffer(l.id, nil)
	thaw := func() { l.accept(func() { l.thaw(func() { l.finish(nil) }) }) }
	if l.state == Frozen {
		thaw()
	} else {
		plan.Head, plan.Epoch, plan.From, plan.Final = head, head.Epoch, head.Latest(), true
		l.rebuild(plan, thaw)
	}
}

// accept calls then once the head no longer says that the instance has not run. If that fails, the instance ends.
func (l *life) accept(then func()) {
	if !l.head.Unrun {
		then()
		return
	}
	l.do(Step{Kind: Accept, Epoch: l.head.Epoch, Owner: l.owner}, func(r Result) {
		if r.Err != nil {
			l.fail(r.Err)
			return
		}
		l.own(r.Head)
		then()
	})
}

func (l *life) rebuild(plan Plan, then func()) {
	l.plan = plan
	l.become(Restoring)
	l.do(Step{Kind: Rebuild, Plan: plan}, func(r Result) {
		if r.Err != nil {
			l.fail(r.Err)
			return
		}
		l.become(Frozen)
		then()
		if r.Rehearsal && l.order == nil {
			l.interrupt(ErrUnused)
		}
	})
}

// prepare carries out a Prepare: it rebuilds a frozen copy, as a standby or for a move, and leaves the head alone.
func (l *life) prepare(o *Order) {
	if l.state.thawed() || !l.node.grants(o.Lease) {
		l.finish(ErrStale)
		return
	}
	if l.node.cordon != 0 {
		l.finish(errCordoned)
		return
	}
	if err := l.node.refusal(); err != nil {
		l.finish(err)
		return
	}
	if l.state == Gone {
		l.become(Starting)
	}
	l.do(Step{Kind: Read, TakesOver: o.Cut.Generation == 0, Epoch: o.Epoch, Cut: heads.Provisional{Kept: o.Cut}}, func(r Result) {
		plan, keep := Plan{Head: r.Head, Epoch: o.Epoch + 1, From: o.Cut, Why: Move}, moveLife
		if o.Cut.Generation == 0 {
			plan.From, plan.Why, keep = successorOf(r.Head, r.Provisional), Recovery, standbyLife
			plan.Uncommitted = r.Provisional.Follows(r.Head)
		}
		ready := func() {
			l.preparedBy, l.expiry = o, l.node.now+keep
			l.node.ready.Changed = l.node.ready.Changed || l.standsBy()
			switch {
			case l.cause != nil:
			case l.node.grants(o.Lease):
				if plan.Why == Move {
					l.node.setOffer(l.id, o)
				}
				l.finish(nil)
			default:
				l.fail(ErrStale) // No head will be given to that lease.
			}
		}
		switch {
		case r.Err != nil:
			l.finish(r.Err)
		case r.Head.State != heads.Active || r.Head.Epoch != o.Epoch:
			l.finish(ErrStale)
		case l.state != Frozen:
			if err := l.reserve(r.Head); err != nil {
				l.finish(err)
			} else {
				if plan.Why == Recovery {
					l.provisional = r.Provisional
				}
				l.rebuild(plan, ready)
			}
		case l.plan.is(plan.Epoch, plan.From):
			ready()
		default:
			l.again(ErrUnused)
		}
	})
}

// standsBy reports whether the instance is a copy that a leader has asked for, and that no Start is busy with.
func (l *life) standsBy() bool {
	return l.state == Frozen && l.preparedBy != nil && l.preparedBy.Cut.Generation == 0 && (l.order == nil || l.order == l.preparedBy)
}

// drop undoes the Prepare that o names, however far it has come, unless a Start wants its copy.
func (l *life) drop(o *Order) {
	l.node.reply(Reply{Order: o})
	named := func(p *Order) bool {
		return p != nil && p.Kind == Prepare && p.Epoch == o.Epoch && p.Cut.Manifest == o.Cut.Manifest
	}
	if named(l.node.offers[l.id]) {
		l.node.setOffer(l.id, nil)
	}
	l.queue = slices.DeleteFunc(l.queue, func(p *Order) bool {
		if named(p) {
			l.node.reply(Reply{Order: p, Err: ErrStale})
		}
		return named(p)
	})
	if len(l.queue) == 0 && (named(l.order) || l.order == nil && l.state == Frozen && named(l.preparedBy)) {
		l.interrupt(ErrUnused)
	}
}
