package chaos

import (
	"slices"

	"github.com/stet-run/stet/test/check/record"
)

// upgrade returns a story that starts each node with the present binary, one at a time: in the manual's order, or in its reverse.
// Halfway through the workers, one that is already new dies.
func upgrade(reversed bool) func(*scene) {
	return func(s *scene) {
		lanes := []lane{onStores, onControllers, onGateway, onEgress, onWorkers}
		if reversed {
			slices.Reverse(lanes)
		}
		for _, role := range lanes {
			for i, node := range s.nodes(role) {
				if role == onWorkers {
					s.do(func() error { return s.r.Drain(s.ctx, node, record.Patience) })
				}
				s.fail("kill", node)
				if s.mend(); role == onWorkers {
					s.do(func() error { return s.r.Uncordon(s.ctx, node) })
				}
				s.settle()
				if s.wait(3, 4); role == onWorkers && i == workers/2 {
					s.r.Move(s.ctx, s.IntN(1<<20), node)
					s.fail("kill", node)
					s.replaced(node)
					s.settle()
				}
			}
		}
	}
}
