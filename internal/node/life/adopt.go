package life

import (
	"errors"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

// An actor waits for the commit of a provisional cut for as long as that cut is younger than its last generation, within these bounds.
// The upper one leaves time to run it from that generation within a minute of its host's death.
const leastAdoption, mostAdoption = 10 * time.Second, 30 * time.Second

// An adoption is a failover in which the worker commits the provisional cut that it has as the actor's follower.
//
// It claims the head, uploads the cut beside its rebuild, and commits it once both have worked. If it cannot,
// the actor runs from the head's generation, but only when no swap for the cut can land any more.
type adoption struct {
	*life
	cut heads.Provisional
	// until is when it stops trying.
	until time.Duration
}

// successorOf returns the generation that a worker which claims head would run, given its provisional cut.
func successorOf(head heads.Head, cut heads.Provisional) heads.Kept {
	if cut.Follows(head) {
		return cut.Kept
	}
	return head.Latest()
}

// adopt takes the step claim, whose head cut follows, and goes on until the Start is over.
func (l *life) adopt(claim Step, cut heads.Provisional) {
	gain := cut.CutAt.Sub(claim.Head.Latest().CutAt)
	a := &adoption{life: l, cut: cut, until: l.node.now + min(max(gain, leastAdoption), mostAdoption)}
	a.claim(claim)
}

// claim does not leave a swap that is in doubt to the next Start, which could not know what that had replaced.
func (a *adoption) claim(s Step) {
	a.do(s, func(r Result) {
		if r.Err == nil {
			a.upload(r.Head)
		} else {
			a.resolveClaim(s, r.Err)
		}
	})
}

func (a *adoption) resolveClaim(s Step, failure error) {
	a.do(Step{Kind: Read, Delay: retryAfter}, func(r Result) {
		switch {
		case r.Err == nil && r.Head.HeldBy(s.Owner, a.cut.Epoch+1) && a.cut.Awaited(r.Head):
			a.upload(r.Head)
		case a.node.now >= a.until || !a.node.grants(s.Owner.Lease):
			a.finish(failure)
		case r.Err != nil:
			a.resolveClaim(s, failure)
		case r.Head.StandsAs(s.Head.Token):
			a.claim(s)
		default:
			a.finish(failure)
		}
	})
}

func (a *adoption) upload(claimed heads.Head) {
	a.own(claimed)
	await := a.beside(Step{Kind: Upload, Cut: a.cut, Limit: max(a.until-a.node.now, leastAdoption)})
	commit := func() {
		await(func(r Result) {
			if r.Err == nil {
				a.settle(Step{Kind: Adopt})
			} else {
				a.runFrom(claimed)
			}
		})
	}
	if a.state == Frozen {
		commit()
		return
	}
	a.plan = Plan{Head: claimed, Epoch: claimed.Epoch, From: a.cut.Kept, Why: Recovery, Final: true}
	a.become(Restoring)
	a.do(Step{Kind: Rebuild, Plan: a.plan}, func(r Result) {
		if r.Err != nil {
			a.callOffBeside()
			a.runFrom(claimed)
			return
		}
		a.become(Frozen)
		commit()
	})
}

// settle takes an Adopt or a Forgo. If neither gets an answer, the instance ends and the head is given up, by a swap that rules both out.
func (a *adoption) settle(s Step) {
	s.Owner, s.Cut = a.owner, a.cut
	a.do(s, func(r Result) {
		switch {
		case r.Err == nil:
			a.runFrom(r.Head)
		case errors.Is(r.Err, heads.ErrFenced) || s.Kind == Forgo:
			a.fail(r.Err)
		case a.node.now < a.until:
			a.settle(Step{Kind: Adopt, Delay: retryAfter})
		default:
			a.settle(Step{Kind: Forgo})
		}
	})
}

// runFrom runs the newest generation of head. Precondition: no Adopt can still land.
func (a *adoption) runFrom(head heads.Head) {
	switch {
	case a.cause != nil:
	case a.state != Frozen || a.plan.is(head.Epoch, head.Latest()):
		a.launch(head, Recovery)
	default:
		a.ended = func() {
			if slices.ContainsFunc(a.queue, func(o *Order) bool { return o.Kind == Kill || o.Kind == Evict }) {
				a.finish(ErrKilled)
			} else {
				a.launch(head, Recovery)
			}
		}
		a.interrupt(ErrUnused)
	}
}

// beside begins a step that the next ones do not wait for. Await makes it the step under way, unless it is over by then.
func (l *life) beside(s Step) (await func(then func(Result))) {
	var result Result
	if l.cause == nil {
		s.ID, s.then = l.id, func(r Result) { result = r }
		l.aside, l.node.ready.Steps = &s, append(l.node.ready.Steps, &s)
	}
	return func(then func(Result)) {
		switch {
		case l.cause != nil:
		case l.aside == &s:
			l.aside, l.step, s.then = nil, &s, then
		default:
			then(result)
		}
	}
}

func (l *life) callOffBeside() {
	if l.aside != nil {
		l.aside, l.node.ready.Canceled = nil, append(l.node.ready.Canceled, l.aside)
	}
}
