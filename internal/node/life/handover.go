package life

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// firstBlackout is how long a move may keep its actor stopped before the commit. It then
// lets the actor run for a breather and begins anew, with twice the time: a slow restore must get through too.
const firstBlackout, breather = 4 * time.Second, time.Second

// errUnopened refuses a Stop for an instance that has not reached the store since it began.
var errUnopened = errors.New("save: its worker cannot read its last generation from the store")

func (l *life) stop(o *Order) {
	switch {
	case l.state == Frozen:
		l.again(ErrUnused)
	case l.state == Gone:
		l.giveUp(o)
	case l.state == Fenced && (l.node.inherited != "" || l.kept() == keptHeard) && l.plan.Epoch == o.Epoch && o.Kind == ForceStop:
		(&handover{life: l}).abort(errUnopened)
	case l.state != Running || l.plan.Epoch != o.Epoch || !l.node.grants(l.owner.Lease):
		l.finish(ErrStale)
	default:
		h := &handover{life: l, moves: o.To != heads.Owner{}}
		if h.moves && o.Kind == Stop {
			h.blackout = firstBlackout
		}
		h.begin()
	}
}

func (h *handover) begin() {
	if h.warms = h.moves; h.moves {
		h.become(HandingOver)
	} else {
		h.become(Suspending)
	}
	if !h.open {
		h.abort(errUnopened)
		return
	}
	h.warm(func() { // The bulk goes first, while routine checkpoints go on.
		h.rounds.began = h.node.now
		h.round()
	})
}

// giveUp releases the head of an actor that does not run here.
func (l *life) giveUp(o *Order) {
	l.do(Step{Kind: Read}, func(r Result) {
		switch {
		case r.Err != nil:
			l.finish(r.Err)
		case r.Head.Owner != l.node.self || r.Head.Epoch != o.Epoch:
			l.finish(ErrStale)
		default:
			l.spent = o.Epoch // The swap may land after it has timed out.
			l.release(l.finish)
		}
	})
}

// A handover is a move or a suspension under way.
type handover struct {
	*life
	moves, warms bool
	rounds       rounds
	// offer is the Prepare that the target has been sent.
	offer *Order
	// blackout is the time that the last cut and the rebuild may take, or zero for any.
	blackout time.Duration
	// delay precedes the next step.
	delay time.Duration
}

// try takes a step after whose failure the actor runs on.
func (h *handover) try(s Step, then func(Result)) {
	overtaken := func() bool { return h.owner != h.node.self || h.exit != nil }
	s.optional, s.Address = true, h.order.ToAddress
	s.Delay, h.delay = h.delay, 0
	began := h.node.now
	h.do(s, func(r Result) {
		_, uncaptured := errors.AsType[*CaptureError](r.Err)
		switch remote := s.Kind == Warm || s.Kind == Send; {
		case overtaken():
			h.abort(ErrStale)
		case r.Err == nil:
			then(r)
		case s.Limit > 0 && h.node.now-began >= s.Limit && h.cause == nil:
			h.withdraw()
			h.thaw((&handover{life: h.life, moves: true, blackout: 2 * h.blackout, delay: breather}).begin)
		case s.Kind == Warm && errors.Is(r.Err, context.DeadlineExceeded):
			h.warms = false // A target that is only slow makes for a longer blackout, and nothing worse.
			then(r)
		case uncaptured && h.order.OrExit:
			h.terminate()
		case remote:
			h.abort(&TargetError{h.order.To.Node, r.Err})
		default:
			h.abort(fmt.Errorf("save: %w", r.Err))
		}
	})
}

func (h *handover) warm(then func()) {
	if h.warms {
		h.try(Step{Kind: Warm}, func(Result) { then() })
	} else {
		then()
	}
}

// round also proves that the store works before the actor stops. A suspension needs no second one: nobody waits for its actor to run.
func (h *handover) round() {
	began := h.node.now
	h.try(Step{Kind: Round, Slowed: h.rounds.slowed}, func(carried Result) {
		h.warm(func() {
			last := round{took: h.node.now - began, carried: carried.Bytes}
			h.depart(last, func() { h.takeTurn(last) })
		})
	})
}

// depart calls then if so little has changed since the last round that the actor should stop. Otherwise another round follows.
func (h *handover) depart(last round, then func()) {
	h.try(Step{Kind: Depart}, func(r Result) {
		last.left = r.Bytes
		if h.moves && h.rounds.next(h.node.now, last) != stop {
			h.round()
		} else {
			then()
		}
	})
}

// takeTurn stops the actor once its target is free for it. A burst may have begun by then.
func (h *handover) takeTurn(last round) {
	if h.warms {
		h.try(Step{Kind: Warm, Turn: true}, func(Result) { h.depart(last, h.cut) })
	} else {
		h.cut()
	}
}

func (h *handover) cut() {
	if h.blackout > 0 { // On a narrow link each attempt that runs out of time costs minutes of rounds.
		h.blackout = max(h.blackout, 2*h.rounds.shortest)
	}
	began := h.node.now
	h.try(Step{Kind: Cut, IfIdle: h.order.IfIdle, Unasked: h.order.Unasked, Limit: h.blackout}, func(r Result) {
		h.lastCut = r.Cut
		if !h.moves {
			h.commit(false)
			return
		}
		h.offer = &Order{Kind: Prepare, ID: h.id, Lease: h.order.To.Lease, Epoch: h.plan.Epoch, Cut: r.Cut}
		left := max(h.blackout-(h.node.now-began), h.blackout/8)
		h.try(Step{Kind: Send, Order: h.offer, Limit: left}, func(r Result) { h.commit(r.Accepts) })
	})
}

// fenced calls then once the instance cannot run even if the worker dies, as it must not after its last commit.
func (h *handover) fenced(then func()) { h.try(Step{Kind: Fence}, func(Result) { then() }) }

func (h *handover) commit(accepts bool) {
	h.fenced(func() {
		h.awaitLastCommit()
		h.do(Step{Kind: Commit, Owner: h.order.To, Accepts: accepts}, func(r Result) {
			switch {
			case errors.Is(r.Err, snapshot.ErrVoid):
				h.node.ready.Changed = true // It is stuck no longer.
				h.abort(fmt.Errorf("save: %w", r.Err))
			case r.Err != nil:
				h.interrupt(r.Err) // The swap may still land, so the instance must not run on.
			case h.moves:
				h.cause = ErrHandedOver
				h.wake(r.Head)
			default:
				// The reply waits for the end, as the node may be about to stop.
				h.cause, h.ended = ErrSuspended, func() { h.finish(nil) }
			}
		})
	})
}

// terminate commits the actor's files as those of an exit. Its processes are only frozen until that has worked.
func (h *handover) terminate() {
	h.fenced(func() {
		h.become(Exiting)
		h.awaitLastCommit()
		h.do(Step{Kind: Terminate}, func(r Result) {
			switch {
			case errors.Is(r.Err, snapshot.ErrVoid):
				h.node.ready.Changed = true // It is stuck no longer.
				h.abort(fmt.Errorf("save: %w", r.Err))
			case r.Err != nil:
				h.interrupt(r.Err) // The swap may still land, so the instance must not run on.
			default:
				h.cause, h.ended = &ExitError{TerminatedCode}, func() { h.finish(nil) }
			}
		})
	})
}

// wake has the target thaw its copy. The leader would too, but later, and only if there is one.
func (h *handover) wake(head heads.Head) {
	if to := h.order.To; head.Owner == to { // It may have been taken from the target already.
		h.post(&Order{Kind: Start, ID: h.id, Lease: to.Lease, Epoch: head.Epoch, HeadToken: head.Token, Handed: true})
	}
	h.finish(nil)
}

// post sends the target an order that nothing waits for.
func (h *handover) post(o *Order) {
	h.node.ready.Steps = append(h.node.ready.Steps, &Step{Kind: Send, ID: h.id, Address: h.order.ToAddress, Order: o})
}

// withdraw has the target drop what it was offered.
func (h *handover) withdraw() {
	if h.offer != nil {
		drop := *h.offer
		drop.Kind = Drop
		h.post(&drop) // A copy that this misses expires.
	}
}

// abort lets the actor run on. Precondition: the Commit has not been sent, or is void.
func (h *handover) abort(err error) {
	h.withdraw()
	switch {
	case h.cause != nil:
	case h.order.Kind == ForceStop && !errors.Is(err, ErrStale):
		h.ended = func() { h.release(func(failure error) { h.finishWith(Reply{Err: failure, Unsaved: err}) }) }
		if _, uncaptured := errors.AsType[*CaptureError](err); uncaptured {
			h.interrupt(ErrForcedOut)
		} else {
			h.interrupt(ErrKilled)
		}
	default:
		h.thaw(func() { h.finish(err) })
	}
}
