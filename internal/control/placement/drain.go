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
		sets = append(sets, t.running, t.held, t.involved, s.arriving(t))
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
// A worker that does not obey a Kill has its actors expelled.
func (s *Scheduler) Evict(name string, how Kind) {
	n := s.nodes[name]
	if n == nil {
		return
	}
	n.evict, n.evictAt = how, s.now
	for _, t := range n.tenures {
		for _, a := range t.running.sorted() {
			if a.retryAt = 0; how == Kill && a.command != nil {
				s.abandon(a)
			}
		}
	}
	s.touchNode(n)
}

func (n *node) evicting() bool { return n.evict != "" && n.Cordoned }

// CordonOf returns what the named worker is to be told with each grant: not 0 while it is cordoned or shuts down, and different for each cordon.
func (s *Scheduler) CordonOf(name string) uint64 {
	if n := s.nodes[name]; n != nil && n.draining() {
		return max(n.Cordon, 1)
	}
	return 0
}

// closed reports whether the worker refuses further actors.
func (t *tenure) closed() bool { return t.cordon != nil && *t.cordon != 0 }

// uninformed reports whether the worker has yet to say that it knows of its cordon, or of the end of one.
func (s *Scheduler) uninformed(t *tenure) bool {
	return t.cordon != nil && *t.cordon != s.CordonOf(t.node.Name)
}

// arriving returns the actors that a cordoned worker took on before it knew, and that may still come to run there.
func (s *Scheduler) arriving(t *tenure) actorSet {
	set := actorSet{}
	for a, to := range s.bound { // That swap can land after the worker has ceased to wait for it.
		if to == t.owner && !s.runsOn(a) {
			set[a] = struct{}{}
		}
	}
	for _, in := range t.arriving {
		switch a := s.actors[in.ID]; {
		case a == nil:
		case in.Epoch == 0 && s.expels(t.node) && a.at != nil && a.stuck == nil: // The release before names no epoch for a step that hangs.
		case in.Epoch == 0 || a.epoch < in.Epoch || a.epoch == in.Epoch && a.at == nil:
			set[a] = struct{}{}
		}
	}
	return set
}
