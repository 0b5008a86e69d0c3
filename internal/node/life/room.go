package life

import (
	"fmt"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A leader's figures are up to a second old, and a new one does not know what the last has sent. So the worker has the last word on what fits.

// SetFault has the node take on no further actor for that reason, but for those that have been handed to it. Nil ends that.
func (n *Node) SetFault(fault error) { n.fault = fault }

// refusal returns why the node takes on no actor, whatever its size.
func (n *Node) refusal() error {
	if n.stopping {
		return errStopping
	}
	return n.fault
}

// reserve keeps memory for the newest generation of h until that is rebuilt, or until the order ends.
// It returns why the actor should rather go elsewhere, if it should.
func (l *life) reserve(h heads.Head) error {
	n, need := l.node, h.Footprint.Memory
	if l.state == Frozen || n.Room == nil || need == 0 {
		return n.refusal()
	}
	room := n.Room()
	for _, other := range n.actors {
		room -= other.reserved
	}
	if l.reserved = need; room < need {
		return fmt.Errorf("too little free memory: it needs %d MiB, and %d are left", need>>20, max(room, 0)>>20)
	}
	return n.refusal()
}
