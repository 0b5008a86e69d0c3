package placement

import "github.com/stet-run/stet/internal/base/spec"

// Respec takes the new spec in an actor's head. Its name stays.
func (s *Scheduler) Respec(id string, changed spec.Actor) {
	a := s.actors[id]
	if a == nil || a.Phase == "" {
		return
	}
	changed.Name, changed.Env = a.Spec.Name, nil
	a.Spec = changed
	s.save(a)
	s.touch(a)
}
