package placement

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
)

// publishLevel is that from which a worker serves the ports that were published after its instance began.
const publishLevel = 3

// BeginUpdate notes that the change named update is to turn the spec from into to, and keeps the actor off the workers
// that could not follow. It fails if one of those has the actor or is about to, or if there is no other.
func (s *Scheduler) BeginUpdate(now time.Duration, id, update string, from, to spec.Actor) error {
	s.now = now
	a := s.actors[id]
	if a == nil {
		return errors.New("it was removed")
	}
	involved := []*tenure{a.at, a.holder}
	if a.command != nil {
		involved = append(involved, a.command.target)
	}
	for _, t := range involved {
		if t == nil {
			continue
		}
		if err := s.CheckUpdate(t.node.Name, from, to); err != nil {
			return err
		}
	}
	level := to.Level()
	if level > from.Level() && len(s.nodeList) > 0 && !slices.ContainsFunc(s.nodeList, func(n *node) bool { return !n.below(level) }) {
		return fmt.Errorf("every worker runs a release that is too old for that change of %s: upgrade one first", to.Name)
	}
	a.Update, a.Level = update, level
	s.save(a)
	return nil
}

// CheckUpdate fails if the named worker could not follow the change of an actor that it has.
func (s *Scheduler) CheckUpdate(worker string, from, to spec.Actor) error {
	level := to.Level()
	if len(to.Ports) > len(from.Ports) {
		level = max(level, publishLevel)
	}
	if n := s.nodes[worker]; n != nil && n.below(level) {
		return fmt.Errorf("%s runs a release that is too old for that change of %s: upgrade it, or move the actor first", worker, to.Name)
	}
	return nil
}

// below reports whether the worker has said in this term that it lacks a level.
func (n *node) below(level int) bool { return n.current != nil && max(n.Level, 1) < level }

// Respec takes the new spec in an actor's head. Its name stays.
func (s *Scheduler) Respec(id string, changed spec.Actor) {
	a := s.actors[id]
	if a == nil || a.Phase == "" {
		return
	}
	changed.Name, changed.Env = a.Spec.Name, nil
	a.Spec, a.Level = changed, 0
	s.save(a)
	s.touch(a)
}
