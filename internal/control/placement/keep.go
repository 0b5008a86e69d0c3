package placement

import "slices"

// keeper returns a lease, if there is one, under which an actor may run whatever its head says.
func (s *Scheduler) keeper(a *actor) *tenure {
	for _, t := range s.keepers {
		if slices.Contains(t.kept, a.ID) {
			return t
		}
	}
	return nil
}

// setKept takes a lease's [Report.Kept].
func (s *Scheduler) setKept(t *tenure, kept []string) {
	for _, id := range t.kept {
		if a := s.actors[id]; a != nil && a.holder == t && !slices.Contains(kept, id) {
			a.retryAt = 0
			s.touch(a)
		}
	}
	if len(t.kept) == 0 && len(kept) > 0 {
		s.keepers = append(s.keepers, t)
	} else if len(t.kept) > 0 && len(kept) == 0 {
		s.keepers = slices.DeleteFunc(s.keepers, func(o *tenure) bool { return o == t })
	}
	t.kept = kept
}
