package placement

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
