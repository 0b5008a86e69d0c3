package chaos

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/history"
)

// spotNotice has a worker drain itself, which must cost no work, and then takes its host away.
func spotNotice(s *scene) {
	_, node := s.victim()
	s.do(func() error {
		return s.r.Handover(s.ctx, history.Handover{Verb: "notice", Node: node}, func(context.Context) error {
			info, err := local.Describe(s.c.dir, node)
			if err != nil || info.Pid == 0 {
				return errors.Join(fmt.Errorf("%s has no process", node), err)
			}
			return errors.Join(unix.Kill(info.Pid, unix.SIGUSR1), s.r.Replaced(s.ctx, node))
		})
	})
	s.fail("wipe", node)
}

// withoutStore cuts a worker off from the store alone, until it has been drained through the others.
func withoutStore(s *scene) {
	_, node := s.victim()
	s.cut(node, "both", "store")
	s.replaced(node)
}

// slowSuccessor has a worker die while one of those that get its actors has a slow link.
func slowSuccessor(s *scene) {
	_, node := s.victim()
	slow := s.nodes(onWorkers)
	if slow[0] == node {
		slow = slow[1:]
	}
	s.inflict(history.Fault{Kind: history.Isolate, Node: slow[0], Direction: "in"}, s.command("slow", slow[0]), s.command("heal", slow[0]))
	s.fail("kill", node)
	s.replaced(node)
}

// firstZone returns the nodes of a lane that 'stet up' puts in the first of three zones.
func (s *scene) firstZone(of lane) (names []string) {
	for i := 1; i <= s.c.size(of); i += replicas {
		names = append(names, fmt.Sprintf("%s-%d", of, i))
	}
	return names
}

// zoneLost kills the leader, a third of the store and half of the workers.
func zoneLost(s *scene) {
	dead := append(s.firstZone(onWorkers), s.firstZone(onStores)...)
	if leader := s.r.Leader(s.ctx); leader != "" {
		dead = append(dead, leader)
	}
	s.fail("kill", dead...)
	s.replaced(dead...)
}
