package chaos

import (
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/record"
)

// EgressNode is the name of the egress node, unless the plan is direct.
const EgressNode = "egress-1"

func (c *Cluster) egressNodes() int {
	if c.direct {
		return 0
	}
	return 1
}

// withEgress leaves a story out of a cluster that has no egress node.
func withEgress(play func(*scene)) func(*scene) {
	return func(s *scene) {
		if !s.c.direct {
			play(s)
		}
	}
}

// egressDiesInDrain breaks connections that a drain was to keep.
func egressDiesInDrain(s *scene) {
	node := s.host(history.Streaming)
	drained := beside(func() { _ = s.r.Drain(s.ctx, node, record.Patience) }) // The history has its error.
	s.wait(0, 0.6)
	s.fail(s.pick("kill", "restart"), EgressNode)
	drained()
	s.mend()
	s.do(func() error { return s.r.Uncordon(s.ctx, node) })
}

// egressSleepsThroughDeath wakes an egress node that missed a failover. The old instance still reaches it, and must not be heard.
func egressSleepsThroughDeath(s *scene) {
	node := s.host(history.Streaming)
	s.fail("hang", node)
	s.cut(node, "both", "store", "controller", "gateway")
	lasting := s.open
	s.open = nil
	s.fail(s.pick("pause", "hang"), EgressNode)
	s.wait(2, 4)
	s.mend()
	s.open = lasting
	s.replaced(node)
	s.wait(0.5, 1)
}
