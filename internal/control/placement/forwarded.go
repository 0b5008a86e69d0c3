package placement

import (
	"cmp"
	"slices"
	"time"
)

// A Forwarded is a connection that an actor made on a worker, and that has outlasted its stay.
type Forwarded struct {
	// Actor is an ID in a report, and a name in a view.
	Actor, Remote string
	// Lost is why it had to be reset, or empty while it lasts. Serial then tells it from any other.
	Lost   string
	Serial uint64
	// Heard is when this leader first had a report of that loss, or the last one of a worker that has died.
	Heard time.Duration
}

// noteForwarded takes the connections from a report that comes now.
func (n *node) noteForwarded(now time.Duration, reported []Forwarded) {
	heard := map[uint64]time.Duration{}
	for _, f := range n.forwarded {
		if f.Lost != "" {
			heard[f.Serial] = f.Heard
		}
	}
	n.forwarded, n.forwardedAt = slices.Clone(reported), now
	for i, f := range n.forwarded {
		at, known := heard[f.Serial]
		if !known || f.Lost == "" {
			at = now
		}
		n.forwarded[i].Heard = at
	}
}

// forwarded returns what the node forwards, and whether any of that lasts. One that is down has lost all.
func (s *Scheduler) forwarded(n *node, open bool) (all []Forwarded, lasts bool) {
	all = slices.Clone(n.forwarded)
	for i := range all {
		f := &all[i]
		if a := s.actors[f.Actor]; a != nil {
			f.Actor = cmp.Or(a.Spec.Name, f.Actor)
		}
		if f.Lost == "" && !open {
			f.Lost, f.Serial = n.Name+" died while it forwarded that", uint64(n.forwardedAt)+uint64(i)
		}
		lasts = lasts || f.Lost == ""
	}
	return all, lasts
}
