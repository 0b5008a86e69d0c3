package placement

import "time"

// Residents describes the actors that a drain of the named worker waits for.
func (s *Scheduler) Residents(now time.Duration, name string) []View {
	n := s.nodes[name]
	if n == nil {
		return nil
	}
	sets := []actorSet{n.left}
	for _, t := range n.tenures {
		sets = append(sets, t.running, t.held, t.involved)
	}
	all := actorSet{}
	for _, set := range sets {
		for a := range set {
			all[a] = struct{}{}
		}
	}
	var views []View
	for _, a := range all.sorted() {
		if v, ok := s.View(now, a.ID); ok {
			views = append(views, v)
		}
	}
	return views
}

// Evict ends the instances that remain on a cordoned worker, with ForceStop or Kill, so that they go on elsewhere
// from their last generations. The empty kind goes back to moving them. It lasts for the term at most.
func (s *Scheduler) Evict(name string, how Kind) {
	n := s.nodes[name]
	if n == nil {
		return
	}
	n.evict = how
	for _, t := range n.tenures {
		for _, a := range t.running.sorted() {
			if a.retryAt = 0; how == Kill && a.command != nil {
				s.abandon(a)
			}
		}
		s.touchAll(t.running, t.held)
	}
}

func (n *node) evicting() bool { return n.evict != "" && n.Cordoned }
