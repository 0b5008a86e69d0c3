package life

import (
	"maps"
	"slices"
)

// CallOffMoves fails every move that has yet to send its last commit, so that the actor's next order can begin.
func (n *Node) CallOffMoves() {
	for _, id := range slices.Sorted(maps.Keys(n.actors)) {
		if l := n.actors[id]; l.state == HandingOver {
			l.callOff()
		}
	}
}
