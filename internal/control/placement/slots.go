package placement

import (
	"slices"

	"github.com/stet-run/stet/internal/base/spec"
)

// An actor's files keep their device numbers only on a worker where no other actor has its [spec.Slot]. So a small
// cluster gives each actor a slot of its own, and a large one has other workers. See journal/device-numbers.md.

// clashCost ranks a worker that has an actor's slot behind all that are sound.
const clashCost = 600

// maxInherited bounds the slots that a fork of forks remembers. It most likely has the oldest.
const maxInherited = 8

// slots returns those that the actor may have: a fork keeps its parent's where it can.
func (r *Record) slots() []int { return append(slices.Clip(r.Inherited), spec.Slot(r.ID)) }

// NewID returns an ID from draw whose slot is no fuller than the average.
func (s *Scheduler) NewID(draw func() string) string {
	for {
		if id := draw(); s.slotUsers[spec.Slot(id)] <= len(s.actors)/spec.Slots {
			return id
		}
	}
}

// Inheritance returns [Record.Inherited] for a fork of the actor with an ID, if there is one.
func (s *Scheduler) Inheritance(id string) []int {
	parent := s.actors[id]
	if parent == nil {
		return nil
	}
	slots := parent.slots()
	return slots[:min(len(slots), maxInherited)]
}

// add makes an actor known by its ID.
func (s *Scheduler) add(a *actor) {
	if s.actors[a.ID] == nil {
		s.slotUsers[spec.Slot(a.ID)]++
	}
	s.actors[a.ID] = a
}

// occupy counts an actor that is on the node or on its way there, or with -1 takes it away.
func (n *node) occupy(slots []int, by int) {
	if n.slots == nil {
		n.slots = map[int]int{}
	}
	for _, slot := range slots {
		if n.slots[slot] += by; n.slots[slot] == 0 {
			delete(n.slots, slot)
		}
	}
}

// clashes counts those of an actor's slots that may be in use on the node.
func (n *node) clashes(slots []int) (count int) {
	for _, slot := range slots {
		count += min(n.slots[slot], 1)
	}
	return count
}

// hasSlotOf reports whether the node runs an actor whose own slot is the last of slots.
func (n *node) hasSlotOf(slots []int) bool {
	if len(slots) == 0 {
		return false
	}
	for a := range n.current.running {
		if spec.Slot(a.ID) == slots[len(slots)-1] {
			return true
		}
	}
	return false
}
