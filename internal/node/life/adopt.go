package life

import (
	"cmp"
	"errors"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// Beside an upload the head is read every watchEvery, for the cut's clock.
const watchEvery = time.Second

// uploadRefusals is how often an upload may find the cut damaged, before that is believed. A full store is asked for as long as the cut has time,
// since it frees history and dead bytes meanwhile. Each of the first refusals of either kind doubles the pause.
const uploadRefusals = 4

// An adoption is a Start or a Salvage in which the worker commits the provisional cut that it has as the actor's follower.
// See journal/takeover-unheard.md.
//
// It has two lanes. The steps on the store run aside: they claim the head, upload the cut and commit it, or once its time is up use up its
// number. The steps on the instance rebuild the cut and run it unheard. Nothing that befalls the instance stops the commit.
// The instance is heard only once the head has its cut. Otherwise it is discarded, and the head's generation runs.
//
// Until its commit the head says that this epoch has not run. So an adoption that is cut short leaves the cut for the next.
type adoption struct {
	*life
	cut heads.Provisional
	// salvages says that it is for a Salvage, and so runs nothing.
	salvages bool
	// clock has the time that the cut has left. If only this worker lacks the store, it stands still, and the leader evicts the adoption.
	clock *lease.CutClock
	// refusals counts the uploads that found the cut damaged, and fulls those that found no room.
	refusals, fulls int
	// claimed is zero until the head is the worker's. Stored is the cut as its upload has left it.
	claimed heads.Head
	stored  heads.Provisional
	// settled is nil until the commit has landed, or cannot land any more. It is then the head.
	settled *heads.Head
	// spoiled says that the instance is of no use. After a rehearsal another is made, and after a failure none until the head is settled.
	spoiled, failed bool
	// needsOutside says that the cut cannot run unheard for long, so that the next instance stays frozen until the commit.
	needsOutside bool
}

// successorOf returns the generation that a worker which claims head would run, given its provisional cut.
func successorOf(head heads.Head, cut heads.Provisional) heads.Kept {
	if cut = cut.On(head); cut.Exists() {
		return cut.Kept
	}
	return head.Latest()
}

// adopt begins the adoption of a cut that follows seen. The head is claimed first, unless it is the worker's already.
func (l *life) adopt(o *Order, seen heads.Head, cut heads.Provisional) {
	left := cmp.Or(o.CutTime, lease.CutTime-lease.TTL) - (l.node.now - o.arrived)
	a := &adoption{life: l, cut: cut.On(seen), salvages: o.Kind == Salvage, clock: lease.NewCutClock(l.node.now, left)}
	l.adoption = a
	if seen.Owner == l.node.self && seen.Epoch > l.spent {
		a.begin(seen)
		return
	}
	claim := l.claimOf(o, seen)
	claim.Unheard = true
	a.claim(claim)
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
		l.adopt(o, r.Head, r.Provisional)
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
	l.order, l.queue = o, nil
	l.adopt(o, seen, l.provisional)
	l.step.then = l.adoption.rebuilt
}

// claim does not leave a swap that is in doubt to the next Start, which may be long in coming.
func (a *adoption) claim(s Step) {
	a.doAside(s, func(r Result) {
		if r.Err == nil {
			a.begin(r.Head)
			return
		}
		failure := r.Err
		a.readAfterOutage(s.Owner, func(r Result) {
			switch patient := a.clock.Left() > 0 && a.node.grants(s.Owner.Lease); {
			case r.Err == nil && r.Head.HeldBy(s.Owner, s.Head.Epoch+1) && a.cut.Follows(r.Head):
				a.begin(r.Head)
			case patient && r.Head.StandsAs(s.Head.Token):
				a.claim(s)
			default:
				a.ended = func() { a.finish(failure) }
				a.interrupt(ErrUnused)
			}
		})
	})
}

// readAfterOutage reads the head after a step has failed. It reads until the store answers or the owner's lease lapses.
func (a *adoption) readAfterOutage(owner heads.Owner, then func(Result)) {
	a.doAside(Step{Kind: Read, TakesOver: true, Delay: retryAfter << max(a.refusals%uploadRefusals, min(a.fulls, uploadRefusals-1))}, func(r Result) {
		a.clock.Read(a.node.now, r.Err == nil)
		if r.Err != nil && a.node.grants(owner.Lease) {
			a.readAfterOutage(owner, then)
		} else {
			then(r)
		}
	})
}

// begin starts both lanes, on a head that names the worker.
func (a *adoption) begin(claimed heads.Head) {
	a.claimed, a.plan.Epoch = claimed, claimed.Epoch
	a.own(claimed)
	a.upload()
}

func (a *adoption) upload() {
	a.watch(a.doAside(Step{Kind: Upload, Head: a.claimed, Cut: a.cut}, func(r Result) {
		a.dropAside()
		if r.Err == nil {
			a.stored = r.Provisional
			a.clock = lease.NewCutClock(a.node.now, a.clock.Left()) // To give the cut up would take a swap too.
			a.commit()
			return
		}
		if errors.Is(r.Err, blob.ErrFull) {
			a.fulls++
		} else if heads.IsDamage(r.Err) {
			a.refusals++
		}
		a.retry(a.upload)
	}))
}

// watch cancels an upload once the cut's time is up. An upload waits out an outage by itself, so only these reads can tell of one.
func (a *adoption) watch(upload *Step) {
	a.doAside(Step{Kind: Read, Delay: watchEvery}, func(r Result) {
		a.clock.Read(a.node.now, r.Err == nil)
		if a.clock.Left() > 0 && (r.Err == nil || a.node.grants(a.owner.Lease)) {
			a.watch(upload)
		} else {
			a.node.ready.Canceled = append(a.node.ready.Canceled, upload)
		}
	})
}

// retry repeats a step that has failed, unless the cut's time is up. A worker that has lost both the
// store and its lease decides nothing: it gives the head up, by a swap that also rules the commit out.
func (a *adoption) retry(step func()) {
	a.readAfterOutage(a.owner, func(r Result) {
		switch {
		case r.Err != nil:
			a.fail(r.Err)
		case !r.Head.HeldBy(a.owner, a.claimed.Epoch):
			a.fail(heads.ErrFenced)
		case r.Provisional.Follows(r.Head) && r.Provisional.Manifest != a.cut.Manifest && !a.stored.Exists():
			a.fail(ErrStale) // A late offer has replaced the cut. The leader asks again.
		case a.clock.Left() > 0 && a.refusals < uploadRefusals:
			a.claimed = r.Head // Its keys may have come meanwhile.
			step()
		default:
			a.forgo()
		}
	})
}

func (a *adoption) commit() {
	a.doAside(Step{Kind: Adopt, Owner: a.owner, Epoch: a.claimed.Epoch, Cut: a.stored}, func(r Result) {
		if r.Err == nil {
			a.settled = &r.Head
		} else {
			a.retry(a.commit)
		}
	})
}

// forgo uses up the cut's number.
func (a *adoption) forgo() {
	a.doAside(Step{Kind: Forgo, Owner: a.owner, Epoch: a.claimed.Epoch, Cut: a.cut}, func(r Result) {
		if r.Err == nil {
			a.settled = &r.Head
		} else {
			a.retry(a.forgo)
		}
	})
}

// committed reports whether the head is known to have the cut.
func (a *adoption) committed() bool { return a.settled != nil && a.settled.Has(a.stored.Kept) }

// proceed begins the next step on the instance, and reports whether there was one.
func (a *adoption) proceed() bool {
	built := a.state == Frozen || a.state == Unheard
	switch {
	case !a.claimed.Owned():
		return false
	case built && (a.spoiled || a.settled != nil && !a.committed()):
		a.discard()
	case a.state == Frozen && (!a.needsOutside || a.committed()):
		a.thawUnheard()
	case a.state == Unheard && a.committed():
		a.hear()
	case !built && a.settled != nil:
		a.runFrom(*a.settled)
	case !built && !a.salvages && !a.failed:
		a.plan = Plan{Head: a.claimed, Epoch: a.claimed.Epoch, From: a.cut.Kept, Why: Recovery, Final: true, Uncommitted: true}
		a.become(Restoring)
		a.do(Step{Kind: Rebuild, Plan: a.plan}, a.rebuilt)
	default:
		return false
	}
	return true
}

func (a *adoption) rebuilt(r Result) {
	if r.Err != nil {
		a.failed = true
		a.become(Starting)
		a.leavePlace()
		return
	}
	a.spoiled = a.spoiled || r.Rehearsal
	a.become(Frozen)
}

// spoil notes that the instance has failed.
func (a *adoption) spoil() { a.spoiled, a.failed = true, true }

func (a *adoption) thawUnheard() {
	a.do(Step{Kind: Thaw, Unheard: true, Head: a.claimed, Cut: a.cut}, func(r Result) {
		if r.Err != nil {
			a.spoil()
			return
		}
		a.become(Unheard)
		a.leavePlace() // The next rebuild need not wait for this upload.
	})
}

func (a *adoption) hear() {
	a.adoption = nil
	a.own(*a.settled)
	a.letRun(Hear, func() { a.finish(nil) })
}

// discard removes an instance that nobody has heard, and keeps the head.
func (a *adoption) discard() {
	a.do(Step{Kind: End, Cause: ErrUnused}, func(Result) {
		a.spoiled, a.exit = false, nil
		a.become(Starting)
	})
}

// runFrom ends an adoption that has no instance. Precondition: no Adopt can still land.
func (a *adoption) runFrom(head heads.Head) {
	a.adoption = nil
	if a.salvages {
		a.ended = func() { a.release(a.finish) }
		a.interrupt(ErrUnused)
		return
	}
	a.launch(head, Plan{Why: Recovery})
}
