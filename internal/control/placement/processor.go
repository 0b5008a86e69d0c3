package placement

// An actor that has run on a richer processor may have come to use it, and can then never go back.
// So it stays on its own kind while that has room. See journal/processor-kinds.md.

const (
	// crowded is the share of its memory or processors beyond which a worker no longer keeps moving actors
	// on its kind. Otherwise a fleet that is being replaced would fill its last old workers to the brim.
	crowded = 0.8
	// lastChoice is the least cost of a worker that is doubtful or about to be drained.
	lastChoice = 500
)

// place chooses a worker, or says why none fits.
func (s *Scheduler) place(need need) (*node, error) {
	best, err := s.placeAnywhere(need)
	if err != nil || need.features == "" {
		return best, err
	}
	if own := s.processorOf(need.features); own != best.Processor {
		if n := s.cheapest(need, func(n *node) bool { return n.Processor == own && !n.crowdedBy(need) }); n != nil && s.cost(n, need) < lastChoice {
			return n, nil
		}
	}
	return best, nil
}

// processorOf names the kind of processor that features describe.
func (s *Scheduler) processorOf(features string) string {
	if s.processor == nil {
		return ""
	}
	return s.processor(features)
}

// crowdedBy is strict only for a move. Nobody has asked for a failover or a wake-up, so those change kind only to spare a worker strain.
func (n *node) crowdedBy(need need) bool {
	if need.not == nil {
		return n.spare() < need.memory || n.cpu > float64(n.CPUs)*(100-ample)/100
	}
	return float64(n.Memory-n.MemoryFree+n.incomingMemory+need.memory) > crowded*float64(n.Memory) || n.cpu > crowded*float64(n.CPUs)
}
