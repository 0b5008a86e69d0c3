package placement

// Numbers are an epoch and a generation.
type Numbers struct {
	Epoch      uint64 `json:"epoch"`
	Generation uint64 `json:"generation"`
}

// Reach takes numbers that an actor's head has had.
func (s *Scheduler) Reach(id string, n Numbers) {
	if a := s.actors[id]; a != nil && (n.Epoch > a.Reached.Epoch || n.Generation > a.Reached.Generation) {
		a.Reached, a.further = Numbers{max(a.Reached.Epoch, n.Epoch), max(a.Reached.Generation, n.Generation)}, true
	}
}

// Reached returns the highest numbers that an actor's head is known to have had, also if it has no record yet.
func (s *Scheduler) Reached(id string) Numbers {
	if a := s.actors[id]; a != nil {
		return Numbers{max(a.Reached.Epoch, a.epoch), a.Reached.Generation}
	}
	return Numbers{}
}

// Recovered takes the phase of an actor's head after a recovery of the store. One whose last step was lost with that takes it again.
func (s *Scheduler) Recovered(id string, head Phase) {
	a := s.actors[id]
	switch {
	case a == nil || a.Phase == head:
		return
	case a.Phase == Exited:
		s.setPhase(a, Running)
	case a.Phase == Suspended:
		s.setPhase(a, Suspending)
	case a.buried && head != Removed:
		if a.buried = false; a.command != nil && a.command.Kind == Sweep {
			s.abandon(a) // Its success would have the actor forgotten.
		}
	default:
		return
	}
	a.head = nil
	s.touch(a)
}
