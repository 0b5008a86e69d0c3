package placement

import (
	"slices"
	"time"
)

// gatewayLag is how long gateways take to try a worker again, and to tell of that.
const gatewayLag = 3 * time.Second

// Answering returns those of the addresses at which a worker answers.
func (s *Scheduler) Answering(addresses []string) (answering []string) {
	for _, address := range addresses {
		if slices.ContainsFunc(s.nodeList, func(n *node) bool { return n.Address == address && s.answers(n.current) }) {
			answering = append(answering, address)
		}
	}
	return answering
}

// Hide takes the addresses of the workers that no gateway reaches. Their actors with a published port move away,
// unless that concerns over a twentieth of the fleet: the fault is then likely the gateways' own.
func (s *Scheduler) Hide(addresses []string) {
	addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { // Gateways go on trying the dead.
		return !slices.ContainsFunc(s.nodeList, func(n *node) bool { return n.Address == address && len(n.tenures) > 0 && !s.restarting(n) })
	})
	if slices.Equal(addresses, s.hidden) {
		return
	}
	s.hidden = addresses
	few := len(addresses) <= max(1, len(s.nodeList)/20)
	for _, n := range s.nodeList {
		hidden := slices.Contains(addresses, n.Address)
		if (hidden || n.hidden) && n.current != nil {
			s.touchAll(n.current.running)
		}
		n.hidden, n.shunned = hidden, hidden && few
	}
}

// restarting reports whether a worker's restart explains why gateways do not reach it.
func (s *Scheduler) restarting(n *node) bool {
	return n.graceEnds != 0 && s.now < n.graceEnds+gatewayLag
}

// hiddenOn reports whether users cannot reach the actor on a worker.
func (a *actor) hiddenOn(n *node) bool { return n.hidden && len(a.Spec.Ports) > 0 }
