package life

import (
	"cmp"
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

// reserve keeps memory for the newest generation of h until that is rebuilt, and disk until it runs, or both until the order ends.
// It returns why the actor should rather go elsewhere, if it should.
func (l *life) reserve(h heads.Head) error {
	n := l.node
	if l.state == Frozen {
		return n.refusal()
	}
	return cmp.Or(
		l.reserveOf("memory", h.Footprint.Memory-l.reserveSwap(h.Footprint.Cold()), n.Room, func(l *life) *int64 { return &l.reserved }),
		l.reserveOf("disk", h.Footprint.Files, n.DiskRoom, func(l *life) *int64 { return &l.reservedDisk }),
		n.refusal())
}

// reserveSwap keeps swap for as many of the cold bytes as fit there, and returns how many.
func (l *life) reserveSwap(cold int64) int64 {
	if l.reservedSwap = 0; l.node.SwapRoom == nil || cold == 0 {
		return 0
	}
	left := l.node.SwapRoom()
	for _, other := range l.node.actors {
		left -= other.reservedSwap
	}
	l.reservedSwap = max(0, min(cold, left))
	return l.reservedSwap
}

// reserveOf keeps need bytes of one resource, of which each instance has its share, and fails if they do not fit. Room may be nil.
func (l *life) reserveOf(resource string, need int64, room func() int64, share func(*life) *int64) error {
	if room == nil || need == 0 {
		return nil
	}
	left := room()
	for _, other := range l.node.actors {
		left -= *share(other)
	}
	if *share(l) = need; left < need {
		return fmt.Errorf("too little free %s: it needs %d MiB, and %d are left", resource, need>>20, max(left, 0)>>20)
	}
	return nil
}
