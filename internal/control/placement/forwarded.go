package placement

import (
	"cmp"
	"slices"
)

// A Forwarded is a connection that an actor made on a worker, and that has outlasted its stay.
type Forwarded struct {
	// Actor is an ID in a report, and a name in a view.
	Actor, Remote string
	// Lost is why it had to be reset, or empty while it lasts. Serial then tells it from any other.
	Lost   string
	Serial uint64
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
