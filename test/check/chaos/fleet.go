package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/record"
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
	s.slow(slow[0])
	s.fail("kill", node)
	s.replaced(node)
}

func (s *scene) slow(node string) {
	s.inflict(history.Fault{Kind: history.Isolate, Node: node, Direction: "in", Slow: true}, s.command("slow", node), s.command("heal", node))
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

// zoneLostInDrain kills every node of a zone, with its gateway and egress node, while a worker of another is drained. It needs a cluster with zones.
func zoneLostInDrain(s *scene) {
	node := s.pick("worker-2", "worker-3")
	drained := beside(func() { _ = s.r.Drain(s.ctx, node, record.Patience) }) // The history has its error.
	s.wait(0, 0.5)
	for _, role := range []lane{onWorkers, onStores, onControllers, onGateway, onEgress} {
		for _, dead := range s.firstZone(role) {
			s.inflict(history.Fault{Kind: "kill", Node: dead}, func() error { return nil }, s.command("start", dead))
		}
	}
	s.do(s.command("kill", "zone-1"))
	// The judge stops its own clock while any gateway is down.
	s.r.Expect(s.ctx, history.OutlivesZone, time.Minute, func() error { s.replaced(s.firstZone(onWorkers)...); return nil })
	drained()
	s.mend()
	s.do(func() error { return s.r.Uncordon(s.ctx, node) })
}

// containerStop sends SIGTERM to a worker that is set to drain itself, and takes its host away as soon as the process has ended.
func containerStop(s *scene) {
	_, node := s.victim()
	s.configure(node, "on-stop: drain")
	s.do(func() error {
		return s.r.Handover(s.ctx, history.Handover{Verb: "notice", Node: node}, func(context.Context) error {
			s.holdKeeper(node)
			old := s.process(node, func(pid int) bool { return pid != 0 })
			s.do(func() error { return unix.Kill(old, unix.SIGTERM) })
			s.process(node, func(pid int) bool { return pid != old })
			return s.err
		})
	})
	s.fail("wipe", node)
}

// shortOfMemory tells a worker that it has less memory than its actors hold. They may then be moved off it, and lose nothing.
func shortOfMemory(s *scene) {
	_, node := s.victim()
	s.underStrain(node, func() {
		s.r.Outgrow(s.ctx, node, func() { s.configure(node, "memory: 128MiB") })
		s.terminate(node)
		s.settle()
	})
}

// underStrain lets the cluster move actors off a worker during play.
func (s *scene) underStrain(node string, play func()) {
	s.do(func() error {
		return s.r.Handover(s.ctx, history.Handover{Verb: history.Rebalancing, Node: node}, func(context.Context) error { play(); return s.err })
	})
}
