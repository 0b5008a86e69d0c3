package placement

import (
	"errors"

	"github.com/stet-run/stet/internal/base/spec"
)

// BeginUpdate notes that the change named update may reach the actor's head from now on.
func (s *Scheduler) BeginUpdate(id, update string, growth int64) error {
	a := s.actors[id]
	if a == nil {
		return errors.New("it was removed")
	}
	a.Update, a.Updating, a.Growth = update, 1, max(a.Growth, growth)
	s.save(a)
	return nil
}

// Respec takes the new spec in an actor's head. Its name stays, and so does its command, which a restart may have changed since the head was read.
func (s *Scheduler) Respec(id string, changed spec.Actor) {
	a := s.actors[id]
	if a == nil || a.Phase == "" {
		return
	}
	changed.Name, changed.Args, changed.Env = a.Spec.Name, a.Spec.Args, nil
	if a.Phase == Suspended { // The spec may have been read before the swap that suspended it.
		changed = changed.AtRest(a.Rest())
	}
	a.Spec, a.Updating, a.Growth = changed, 0, 0
	s.save(a)
	s.touch(a)
}

// Withhold adds to an actor's [View.Withheld], or takes from it.
func (s *Scheduler) Withhold(id string, bytes int64) {
	if a := s.actors[id]; a != nil {
		a.withheld += bytes
	}
}
