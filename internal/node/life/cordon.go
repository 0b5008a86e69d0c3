package life

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// A worker that knows of its cordon takes on no further actor, whoever asks and however late, and reports those
// that it took on before. So a leader can call it drained without knowing what orders are still on their way.

// offerLife is how long a worker that has rebuilt a move's last cut waits for the head, with or without that copy.
const offerLife = time.Minute

var errCordoned, errStopping = errors.New("it is cordoned"), errors.New("it is about to restart")

// Cordon returns the cordon that the node keeps to, or 0.
func (n *Node) Cordon() uint64 { return n.cordon }

// SetCordon takes the leader's answer to a renewal that was sent under the cordon was. An answer that another has overtaken does nothing.
func (n *Node) SetCordon(was, cordon uint64) {
	if n.cordon == was && was != cordon {
		n.cordon, n.ready.Changed = cordon, true
	}
}

// setOffer notes the Prepare of a move whose source may now give this worker the head. Nil forgets it.
func (n *Node) setOffer(id string, prepare *Order) {
	n.ready.Changed = n.ready.Changed || n.cordon != 0 && n.offers[id] != prepare
	if prepare == nil {
		delete(n.offers, id)
		n.offerEnds.Set(id, timers.Never)
	} else {
		n.offers[id] = prepare
		n.offerEnds.Set(id, n.now+offerLife)
	}
}

// admits reports whether the worker may run that epoch of an actor, if the head gives it that.
func (l *life) admits(epoch uint64) bool {
	offer := l.node.offers[l.id]
	return l.node.cordon == 0 || offer != nil && offer.Epoch+1 == epoch
}

// arriving returns the actors that may yet run under a cordon, with the epoch if they can have only one.
func (n *Node) arriving() (all []Epoch) {
	if n.cordon == 0 {
		return nil
	}
	epochs := map[string]uint64{}
	for id, offer := range n.offers {
		epochs[id] = offer.Epoch + 1
	}
	for id, l := range n.actors {
		offer, offered := epochs[id]
		switch built := l.state == Restoring || l.state.thawed() && l.owner != n.self; {
		case l.state == Starting || l.state == Unheard || l.state == Frozen && l.order != nil || built && offered && offer != l.plan.Epoch:
			epochs[id] = 0
		case built && (l.cause == nil || l.state.thawed()): // Its step may hang for ever, and must hold up no drain once the head has moved on.
			epochs[id] = l.plan.Epoch
		}
	}
	for _, id := range slices.Sorted(maps.Keys(epochs)) {
		all = append(all, Epoch{id, epochs[id]})
	}
	return all
}

// Brings reports whether the order may end with a head that names this worker.
func (o *Order) Brings() bool {
	return o != nil && (o.Kind == Start || o.Kind == Salvage || o.Kind == Prepare && o.Cut.Generation != 0)
}

// TurnAway has the node take on no further actor, but for those that have been handed to it.
func (n *Node) TurnAway() { n.stopping = true }

// Expects reports whether an actor is on its way here. If the worker ended now, nobody would know that it had not run.
func (n *Node) Expects() bool {
	for _, l := range n.actors {
		if l.order.Brings() || slices.ContainsFunc(l.queue, (*Order).Brings) {
			return true
		}
	}
	return len(n.offers) > 0
}
