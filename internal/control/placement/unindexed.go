package placement

import "time"

// Unadopted reports whether an actor has been found, and has no record yet.
func (s *Scheduler) Unadopted(id string) bool {
	_, unknown := s.unknown[s.actors[id]]
	return unknown
}

// Damaged returns, by ID, why the heads of actors that have no record cannot be used.
func (s *Scheduler) Damaged() map[string]string {
	damaged := map[string]string{}
	for a := range s.unknown {
		if a.damaged {
			damaged[a.ID] = a.lastError
		}
	}
	return damaged
}

// watch takes the start of the calm before a report.
func (t *tenure) watch(since time.Duration) {
	if t.watched == nil && t.version > 0 {
		t.watched = &since
	}
}

// Unaccounted reports whether a worker may have lost, since some time, an actor whose head has yet to come.
// It takes that worker's word, so it is true of one that does not answer.
func (s *Scheduler) Unaccounted(now time.Duration, name string, since time.Duration) bool {
	s.now = now
	n := s.nodes[name]
	for a := range s.unknown {
		if a.damaged {
			continue
		}
		if n == nil || !s.answers(n.current) || len(n.tenures) > 1 || a.at == n.current || a.lastOn == n {
			return true
		}
		if _, spent := n.current.spent[a.ID]; spent || n.current.watched == nil || *n.current.watched > since {
			return true
		}
	}
	return false
}
