package chaos

import (
	"time"

	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/record"
)

// losslessCall draws a call that promises to lose nothing of an actor.
func (s *scene) losslessCall(actor int) func() {
	return []func(){
		func() { s.r.Move(s.ctx, actor, "") },
		func() { _ = s.r.Nap(s.ctx, actor) }, // The history says if it is stuck.
		func() { s.r.Checkpoint(s.ctx, actor) },
	}[s.IntN(3)]
}

// deathInSlowCall holds a call up on its way to the controllers, until the failover that it must report is over.
func deathInSlowCall(s *scene) {
	actor, node := s.victim()
	s.wait(5, 5.5) // The worker's last long grant runs out.
	for _, controller := range s.nodes(onControllers) {
		s.cut(controller, "both", "client")
	}
	returned := beside(s.losslessCall(actor))
	s.wait(0.1, 0.2)
	s.fail("kill", node)
	s.wait(2.2, 2.8)
	s.mend()
	returned()
}

// deathInCall fails a worker just before or during such a call about one of its actors.
func deathInCall(s *scene) {
	actor, node := s.victim()
	call, kind, during := s.losslessCall(actor), s.pick("kill", "kill", "isolate"), s.IntN(2) == 0
	if !during {
		s.fail(kind, node)
	}
	returned := beside(call)
	if during {
		s.wait(0, 0.1)
		s.fail(kind, node)
	}
	s.wait(0.3, 0.4)
	s.r.Owner(s.ctx, actor) // The head shows that the failover was not over yet.
	returned()
	s.replaced(node)
}

// deathAtRest kills the worker of an actor that is not running, once inspect has called it saved.
func deathAtRest(s *scene) {
	actor := s.r.Find(history.Resting)
	s.do(func() error { return s.r.SavedByItself(s.ctx, actor) })
	node := s.r.Node(actor)
	s.fail("kill", node)
	s.replaced(node)
}

// targetFails fails the target of a move, before its first step or at any other. Nothing excuses a loss on the source.
func targetFails(s *scene) {
	actor, node := s.victim()
	target, kind := s.other(node), s.pick("kill", "restart", "hang", "deaf", "no-store", "full", "crash")
	if kind == "full" && node != "worker-4" {
		target = "worker-4"
		s.shrink("full", target, 0)
	}
	returned := beside(func() { s.r.Move(s.ctx, actor, target) })
	s.wait(0, 0.4)
	switch kind {
	case "full":
	case "no-store":
		s.cut(target, "both", "store")
	case "crash":
		s.crash(target, blockServer)
	default:
		s.fail(kind, target)
	}
	s.wait(2, 3)
	s.mend()
	returned()
}

// forwarderFails drains an actor with open connections, and then fails the worker that forwards them, or the one that it went to.
// That one may still reach the forwarder, through which it must not be heard once it has been replaced.
func forwarderFails(s *scene) {
	node := s.host(history.Streaming)
	drained := beside(func() { _ = s.r.Drain(s.ctx, node, record.Patience) }) // The history has its error.
	s.do(func() error {
		return s.r.Await(s.ctx, func() []string {
			if s.host(history.Streaming) == node {
				return []string{"the actor with connections does not leave " + node}
			}
			return nil
		})
	})
	if heir := s.host(history.Streaming); s.IntN(2) == 0 {
		s.cut(heir, "both", "store", "controller", "gateway")
		s.replaced(heir)
	} else {
		s.fail(s.pick("kill", "restart", "hang"), node)
		s.wait(1, 3)
	}
	s.mend()
	drained()
	s.do(func() error { return s.r.Uncordon(s.ctx, node) })
}

// forcedDrain gives a drain too little time, on a worker that may be unable to save its actors. It must name each that loses work.
func forcedDrain(s *scene) {
	_, node := s.victim()
	if s.IntN(2) == 0 {
		s.cut(node, "both", "store")
	}
	if s.r.ForceDrain(s.ctx, node, 300*time.Millisecond) == nil {
		s.fail("kill", node)
	}
	s.replaced(node)
	s.mend()
	s.do(func() error { return s.r.Uncordon(s.ctx, node) })
}

// moveInOutage takes a role away just as some actors move, and asks for more moves meanwhile.
func moveInOutage(s *scene) {
	s.wait(3, 3.5) // Actors that have just been restored finish their fetches.
	move := func() (wait func()) {
		actor, _ := s.victim()
		return beside(func() { s.r.Move(s.ctx, actor, "") })
	}
	defer move()()
	defer move()()
	s.wait(0, 0.3)
	s.fail(s.pick("kill", "pause"), s.nodes(lane(s.pick("controller", "store")))[1:]...)
	s.wait(1.5, 2)
	defer move()()
	s.wait(7, 7.5)
	s.mend()
}

// sourceDiesInOutage takes the controllers away as an actor moves, and then kills the worker that could tell the gateway where it went.
func sourceDiesInOutage(s *scene) {
	actor, node := s.victim()
	defer beside(func() { s.r.Move(s.ctx, actor, "") })()
	s.wait(0.05, 0.4)
	s.fail("pause", s.nodes(onControllers)...)
	s.wait(0.3, 0.8)
	s.fail("kill", node)
	s.wait(2, 4)
	s.mend()
}
