package placement

// detourWidth is over how many workers one that cannot reach the store spreads its connections to that.
const detourWidth = 3

// storeWorks reports whether at least half of the workers reach the store and have their actors saved.
func (s *Scheduler) storeWorks() bool {
	fleet := s.survey()
	return fleet.saving > 0 && 2*fleet.saving >= fleet.heard
}

// Detours returns the addresses of workers through which the named one should reach the store, if the fault has long been its own.
// It follows each renewal. A worker that takes a detour has a Fault, and so is drained.
func (s *Scheduler) Detours(name string) (addresses []string) {
	n := s.nodes[name]
	if n == nil {
		return nil
	}
	if n.reachedAt == 0 || !n.StoreAway || !s.storeWorks() {
		n.reachedAt = s.now
	}
	n.lacksStore = s.now >= n.reachedAt+sickAfter
	if !n.lacksStore {
		return nil
	}
	first := s.rand.IntN(len(s.nodeList))
	for i := 0; i < len(s.nodeList) && len(addresses) < detourWidth; i++ {
		if o := s.nodeList[(first+i)%len(s.nodeList)]; s.answers(o.current) && o.saves() && !o.Leaving {
			addresses = append(addresses, o.Address)
		}
	}
	return addresses
}

func (n *node) saves() bool { return !n.StoreAway && n.Fault == "" && n.strain != notSaving }
