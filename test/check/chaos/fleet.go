package chaos

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/history"
)

// spotNotice has a worker drain itself, which must cost no work, and then restarts it.
func spotNotice(s *scene) {
	_, node := s.victim()
	s.inflict(history.Fault{Kind: history.Terminate, Node: node}, func() error {
		info, err := local.Describe(s.c.dir, node)
		if err == nil && info.Pid != 0 {
			err = unix.Kill(info.Pid, unix.SIGUSR1)
		}
		return err
	}, func() error { return nil })
	s.replaced(node)
	s.terminate(node)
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

// zoneLost kills the leader, a store node and half of the workers.
func zoneLost(s *scene) {
	dead := append(s.nodes(onWorkers)[:workers/2], s.nodes(onStores)[0])
	if leader := s.r.Leader(s.ctx); leader != "" {
		dead = append(dead, leader)
	}
	s.fail("kill", dead...)
	s.replaced(dead...)
}
