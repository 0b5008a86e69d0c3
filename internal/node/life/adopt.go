package life

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

// An actor waits for the commit of a provisional cut for as long as that cut is younger than its last generation, within these bounds.
// The upper one leaves time to run it from that generation within a minute of its host's death.
// Time in which the store is away does not count. If only this worker lacks the store, the leader evicts the adoption.
const leastAdoption, mostAdoption = 10 * time.Second, 30 * time.Second

// uploadRetries is for an outage that ends before the next read can meet it. A cut that is damaged fails each of them at once.
const uploadRetries = 3

// An adoption is a Start in which the worker commits the provisional cut that it has as the actor's follower.
//
// Beside the rebuild of that cut, it claims the head and uploads the cut. It commits even if the rebuild has failed, as that may work next time or elsewhere. If it cannot,
// the actor runs from the head's generation, but only when no swap for the cut can land any more.
type adoption struct {
	*life
	cut heads.Provisional
	// salvages says that it is for a Salvage, and so rebuilds nothing.
	salvages bool
	// until is when it stops trying.
	until time.Duration
	// retries counts the uploads that were repeated although no read had failed.
	retries int
	// rebuilt is the result of the Rebuild. Next, unless it is nil, waits for that.
	rebuilt Result
	next    func()
}

// successorOf returns the generation that a worker which claims head would run, given its provisional cut.
func successorOf(head heads.Head, cut heads.Provisional) heads.Kept {
	if cut.Follows(head) {
		return cut.Kept
	}
	return head.Latest()
}

func (l *life) newAdoption(seen heads.Head, cut heads.Provisional) *adoption {
	gain := cut.CutAt.Sub(seen.Latest().CutAt)
	return &adoption{life: l, cut: cut, until: l.node.now + min(max(gain, leastAdoption), mostAdoption)}
}

// salvage carries out a Salvage. A cordon does not bar it, as the actor does not come to run here.
func (l *life) salvage(o *Order) {
	switch {
	case l.state == Frozen:
		l.again(ErrUnused)
		return
	case l.state != Gone || !l.node.grants(o.Lease):
		l.finish(ErrStale)
		return
	}
	l.become(Starting)
	l.do(Step{Kind: Read, TakesOver: true}, func(r Result) {
		if r.Err != nil || !r.Head.StandsAs(o.HeadToken) || !r.Provisional.Follows(r.Head) {
			l.finish(cmp.Or(r.Err, ErrStale))
			return
		}
		a := l.newAdoption(r.Head, r.Provisional)
		a.salvages = true
		a.claim(l.claimOf(o, r.Head))
	})
}

// overtake begins the Start that waits for the rebuild of a provisional cut, so that the upload does not. It answers the Prepare, and keeps its Rebuild.
func (l *life) overtake() {
	if l.state != Restoring || l.cause != nil || l.order == nil || l.order.Kind != Prepare || len(l.queue) != 1 {
		return
	}
	o, seen := l.queue[0], l.plan.Head
	if o.Kind != Start || !l.provisional.Follows(seen) || !seen.StandsAs(o.HeadToken) || seen.Owner == l.node.self || !l.node.grants(o.Lease) || l.node.cordon != 0 {
		return
	}
	l.node.reply(Reply{Order: l.order})
	l.order, l.queue, l.expiry = o, nil, l.node.now+secondChance
	a := l.newAdoption(seen, l.provisional)
	l.step.then = a.joinRebuild
	a.claim(l.claimOf(o, seen))
}

// take begins a step on the store, beside the Rebuild if that is under way.
func (a *adoption) take(s Step, then func(Result)) {
	rebuild := a.step
	if a.do(s, then); rebuild != nil && a.step != rebuild {
		a.aside, a.step = a.step, rebuild
	}
}

// afterRebuild calls next once no Rebuild is under way.
func (a *adoption) afterRebuild(next func()) {
	if a.next = next; a.step == nil {
		next()
	}
}

// joinRebuild makes the step that has run beside the Rebuild the one under way.
func (a *adoption) joinRebuild(r Result) {
	if a.rebuilt = r; r.Err == nil {
		a.become(Frozen)
	}
	switch a.step, a.aside = a.aside, nil; {
	case a.step != nil && a.step.Kind == Upload && a.cause != nil:
		a.node.ready.Canceled = append(a.node.ready.Canceled, a.step)
	case a.step == nil && a.cause == nil:
		a.next()
	}
}

// claim does not leave a swap that is in doubt to the next Start, which could not know what that had replaced.
func (a *adoption) claim(s Step) {
	a.take(s, func(r Result) {
		if r.Err == nil {
			a.upload(r.Head)
		} else {
			a.resolveClaim(s, r.Err)
		}
	})
}

func (a *adoption) resolveClaim(s Step, failure error) {
	a.readAfterOutage(s.Owner, a.node.now, func(r Result, _ bool) {
		switch patient := a.node.now < a.until && a.node.grants(s.Owner.Lease); {
		case r.Err == nil && r.Head.HeldBy(s.Owner, s.Head.Epoch+1) && a.cut.Awaited(r.Head):
			a.upload(r.Head)
		case patient && r.Head.StandsAs(s.Head.Token):
			a.claim(s)
		default:
			a.afterRebuild(func() {
				a.discard(func() { a.finish(failure) })
			})
		}
	})
}

// readAfterOutage reads the head after a step that began at the time since has failed. It reads until the store answers or the
// owner's lease lapses. Outage says that a read has failed. The store's return then moves the deadline by all the time since.
func (a *adoption) readAfterOutage(owner heads.Owner, since time.Duration, then func(r Result, outage bool)) {
	var read func(outage bool)
	read = func(outage bool) {
		a.take(Step{Kind: Read, Delay: retryAfter}, func(r Result) {
			if r.Err != nil && a.node.grants(owner.Lease) {
				read(true)
				return
			}
			if outage && r.Err == nil {
				a.until += a.node.now - since
			}
			then(r, outage)
		})
	}
	read(false)
}

func (a *adoption) upload(claimed heads.Head) {
	a.plan.Epoch = claimed.Epoch
	a.own(claimed)
	if a.state == Starting && !a.salvages {
		a.plan = Plan{Head: claimed, Epoch: claimed.Epoch, From: a.cut.Kept, Why: Recovery, Final: true}
		a.become(Restoring)
		a.do(Step{Kind: Rebuild, Plan: a.plan}, a.joinRebuild)
	}
	a.store(claimed)
}

// store uploads the cut, and does so again if an outage may have made that fail.
func (a *adoption) store(claimed heads.Head) {
	began := a.node.now
	a.take(Step{Kind: Upload, Cut: a.cut, Limit: max(a.until-a.node.now, leastAdoption)}, func(r Result) {
		a.afterRebuild(func() {
			if r.Provisional.Generation > 0 {
				a.cut = r.Provisional
			}
			if r.Err == nil {
				a.settle(Step{Kind: Adopt})
				return
			}
			a.readAfterOutage(a.owner, began, func(r Result, outage bool) {
				switch {
				case r.Err == nil && !r.Head.HeldBy(a.owner, claimed.Epoch):
					a.fail(heads.ErrFenced)
				case r.Err == nil && (outage || a.node.now < a.until && a.retries < uploadRetries):
					if !outage {
						a.retries++
					}
					a.store(claimed)
				default:
					a.runFrom(claimed)
				}
			})
		})
	})
}

// settle takes an Adopt or a Forgo. If neither gets an answer, the instance ends and the head is given up, by a swap that rules both out.
func (a *adoption) settle(s Step) {
	s.Owner, s.Epoch, s.Cut = a.owner, a.head.Epoch, a.cut
	began := a.node.now
	a.do(s, func(r Result) {
		switch {
		case r.Err == nil:
			a.runFrom(r.Head)
		case errors.Is(r.Err, heads.ErrFenced) || s.Kind == Forgo:
			a.fail(r.Err)
		default:
			a.readAfterOutage(a.owner, began, func(r Result, outage bool) {
				if a.node.now < a.until || outage && r.Err == nil {
					a.settle(Step{Kind: Adopt})
				} else {
					a.settle(Step{Kind: Forgo})
				}
			})
		}
	})
}

// runFrom runs the newest generation of head. Precondition: no Adopt can still land.
func (a *adoption) runFrom(head heads.Head) {
	if a.salvages {
		a.discard(func() { a.release(a.finish) })
		return
	}
	if a.state != Frozen || a.plan.is(head.Epoch, head.Latest()) && !a.rebuilt.Rehearsal {
		a.launch(head, Plan{Why: Recovery})
		return
	}
	a.discard(func() {
		if slices.ContainsFunc(a.queue, func(o *Order) bool { return o.Kind == Kill || o.Kind == Evict }) {
			a.finish(ErrKilled)
		} else {
			a.launch(head, Plan{Why: Recovery})
		}
	})
}

// discard removes the copy, and goes on with then, unless the instance must end anyway.
func (a *adoption) discard(then func()) {
	if a.cause == nil {
		a.ended = then
		a.interrupt(ErrUnused)
	}
}
