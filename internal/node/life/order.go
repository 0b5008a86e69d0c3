package life

import (
	"errors"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

// An OrderKind is one thing that the leader, or the source of a move, can ask.
type OrderKind string

// The orders. Each may be repeated, or arrive late.
const (
	// Start takes the head, if it still has HeadToken, for Lease, and runs the actor.
	Start OrderKind = "start"
	// Salvage takes the head as a Start does, commits the worker's provisional cut, and gives the head up. It runs nothing.
	Salvage OrderKind = "salvage"
	// Prepare rebuilds the actor frozen, as the successor of its instance of Epoch elsewhere:
	// from Cut, which a move has yet to commit, or else from its newest generation.
	Prepare OrderKind = "prepare"
	// Drop ends what a Prepare with the same Cut has made.
	Drop OrderKind = "drop"
	// Stop saves the instance of Epoch and gives its head to To, which may be nobody. If that
	// fails the actor runs on. With no instance, it gives up a head that names the worker.
	Stop OrderKind = "stop"
	// ForceStop is Stop, and ends the instance even if it cannot be saved.
	ForceStop OrderKind = "force-stop"
	// Evict ends the instance of Epoch unsaved, or sees to it that none ever runs. It needs no store for that.
	Evict OrderKind = "evict"
	// Kill ends whatever the worker has of the actor, ahead of other orders. With an Epoch, as from a forced drain, it keeps what files it can, and spares a later instance that has run.
	Kill OrderKind = "kill"
)

// An Order is a request about the actor ID. Its kind says which fields count.
type Order struct {
	Kind      OrderKind
	ID, Lease string
	Epoch     uint64
	HeadToken string
	// Grant lets a Start take a head that does not name the worker.
	Grant string
	// Tenant is the actor's, for a Start or a Prepare.
	Tenant string
	// Handed says that the head names Lease already.
	Handed bool
	// Failover says that a Start replaces a lost instance.
	Failover bool
	// Unrun says that the head's owner has reported its epoch as spent without having run it.
	Unrun     bool
	Cut       heads.Kept
	To        heads.Owner
	ToAddress string
	// IfIdle makes a Stop fail if the actor is busy.
	IfIdle bool
	// Unasked marks a Stop or a ForceStop of an actor that nobody has asked to rest, after which the actor may run again at once.
	Unasked bool
	// OrExit lets a Stop or a ForceStop end an actor whose processes cannot be saved, provided that its files can be.
	OrExit bool
	// IfUnrun makes an Evict stale if the instance has been heard.
	IfUnrun bool
	// CutTime is how long from its arrival a Start or a Salvage may try to commit a provisional cut. It is 0 if the leader does not say.
	CutTime time.Duration

	arrived time.Duration
}

// A Reply is the end of an order.
type Reply struct {
	Order *Order
	Err   error
	// Unsaved is why a ForceStop had to do without saving.
	Unsaved error
}

// ErrStale means that the head or the instance is not as an order says. Nothing was done.
var ErrStale = errors.New("stale")

// A TargetError says that a move failed at its target. The actor runs on where it was.
type TargetError struct {
	Node string
	Err  error
}

func (e *TargetError) Error() string { return e.Node + " could not take it: " + e.Err.Error() }

// Away reports whether the target was not there under the lease that the move was for, as when it restarts.
func (e *TargetError) Away() bool {
	_, away := errors.AsType[AwayError](e.Err)
	return away
}

// An AwayError is the failure of a step on a worker that does not answer, is stopping, or has another lease.
type AwayError struct{ Err error }

func (e AwayError) Error() string { return e.Err.Error() }

// Submit takes an order, which gets one Reply. An actor's orders are carried out in turn.
func (n *Node) Submit(now time.Duration, o *Order) {
	n.now, o.arrived = now, now
	l := n.life(o.ID)
	ran := l.state.thawed() || l.step != nil && (l.step.Kind == Thaw && !l.step.Unheard || l.step.Kind == Hear)
	switch o.Kind {
	case Drop:
		l.drop(o)
	case Kill:
		if o.Epoch == 0 || l.plan.Epoch <= o.Epoch || !ran {
			l.kill(o)
		} else {
			n.reply(Reply{Order: o, Err: ErrStale})
		}
	case Evict:
		if l.plan.Epoch == o.Epoch && (!o.IfUnrun || !ran) || !l.state.thawed() && l.plan.Epoch < o.Epoch {
			l.kill(o)
		} else {
			n.reply(Reply{Order: o, Err: ErrStale})
		}
	default:
		l.queue = append(l.queue, o)
		if o.Kind == ForceStop && l.state.thawed() && l.plan.Epoch == o.Epoch {
			l.forced = true
			n.ready.Changed = n.ready.Changed || l.stuck()
		}
	}
	l.advance()
}

// Withdraw forgets an order that nobody waits for, unless it has begun: a change of leader interrupts no restore.
func (n *Node) Withdraw(o *Order) {
	if l := n.actors[o.ID]; l != nil && slices.Contains(l.queue, o) {
		l.queue = slices.DeleteFunc(l.queue, func(other *Order) bool { return other == o })
		l.advance()
	}
}

// IsForced reports whether a ForceStop of an actor's instance is under way, or waits for its turn.
func (n *Node) IsForced(id string) bool {
	l := n.actors[id]
	forces := func(o *Order) bool { return o != nil && o.Kind == ForceStop && o.Epoch == l.plan.Epoch }
	return l != nil && (forces(l.order) || slices.ContainsFunc(l.queue, forces))
}

func (n *Node) reply(r Reply) {
	if _, exited := errors.AsType[*ExitError](r.Err); exited || errors.Is(r.Err, heads.ErrFenced) || errors.Is(r.Err, ErrUnused) {
		r.Err = ErrStale
	}
	n.ready.Replies = append(n.ready.Replies, r)
}

// finish ends the order under way.
func (l *life) finish(err error) { l.finishWith(Reply{Err: err}) }

func (l *life) finishWith(r Reply) {
	r.Order, l.order = l.order, nil
	l.node.ready.Changed = l.node.ready.Changed || l.node.cordon != 0 && l.state == Frozen
	l.leavePlace()
	l.node.reply(r)
	if l.state == Starting {
		l.become(Gone)
	}
}

// kill ends the instance, and leaves o to be answered once it is gone.
func (l *life) kill(o *Order) {
	for _, overtaken := range l.queue {
		l.node.reply(Reply{Order: overtaken, Err: ErrStale})
	}
	l.queue = []*Order{o}
	if o.Kind == Kill && o.Epoch != 0 && l.open && (l.state == Running || l.state == HandingOver || l.state == Suspending) {
		l.interrupt(ErrForcedOut)
	} else {
		l.interrupt(ErrKilled)
	}
}

// begin carries out the first order that waits, and reports whether it could.
func (l *life) begin() bool {
	o := l.queue[0]
	if l.needsPlace(o) && !l.takePlace(o) {
		return false
	}
	l.order, l.queue = o, l.queue[1:]
	switch o.Kind {
	case Start:
		l.start(o)
	case Salvage:
		l.salvage(o)
	case Prepare:
		l.prepare(o)
	case Stop, ForceStop:
		l.stop(o)
	case Evict:
		l.spent, l.node.ready.Changed = max(l.spent, o.Epoch), true
		l.finish(nil)
	default:
		l.finish(nil)
	}
	return true
}

// again puts the order under way back, to begin anew once the instance that is in its way has ended.
func (l *life) again(cause error) {
	if l.cause == nil {
		l.queue, l.order = slices.Insert(l.queue, 0, l.order), nil
		l.interrupt(cause)
	}
}
