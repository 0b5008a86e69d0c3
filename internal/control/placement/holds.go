package placement

import (
	"cmp"
	"slices"
)

// Holds are the operator's wishes that keep actors off workers. No head has them.
type Holds struct {
	Halted bool `json:"halted,omitempty"`
	// Cordoned is in the order of the names.
	Cordoned []NodeRecord `json:"cordoned,omitempty"`
}

// Equal reports whether both say the same.
func (h Holds) Equal(other Holds) bool {
	return h.Halted == other.Halted && slices.Equal(h.Cordoned, other.Cordoned)
}

// Holds returns those that stand.
func (s *Scheduler) Holds() Holds {
	h := Holds{Halted: s.halted}
	for _, n := range s.nodeList {
		if n.Cordoned {
			h.Cordoned = append(h.Cordoned, n.NodeRecord)
		}
	}
	slices.SortFunc(h.Cordoned, func(a, b NodeRecord) int { return cmp.Compare(a.Name, b.Name) })
	return h
}

// RestoreHolds adds those that were lost with the index.
func (s *Scheduler) RestoreHolds(h Holds) {
	if h.Halted {
		s.Halt(true)
	}
	for _, r := range h.Cordoned {
		if n := s.node(r.Name); n.Address == "" {
			n.Address, n.Zone, n.Processor = r.Address, r.Zone, r.Processor
		}
		s.Cordon(r.Name, true)
	}
}
