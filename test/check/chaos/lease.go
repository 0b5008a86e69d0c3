package chaos

import (
	"errors"
	"os"
	"slices"

	"github.com/stet-run/stet/test/check/history"
)

// falseAlarm has successors rebuild a worker's actors, which then go on and are saved again. At its death those copies are stale.
func falseAlarm(s *scene) {
	actor, node := s.victim()
	s.fail(s.pick("pause", "hang"), node)
	s.wait(0.7, 0.9)
	s.mend()
	s.wait(0.1, 0.5)
	s.r.Checkpoint(s.ctx, actor)
	s.fail("kill", node)
	s.replaced(node)
}

// successorDies fails a second worker while it holds frozen copies of the first one's actors.
func successorDies(s *scene) {
	_, node := s.victim()
	s.fail("kill", node)
	s.wait(0.5, 1.5)
	heir := s.other(node)
	s.fail(s.pick("kill", "restart", "isolate"), heir)
	s.wait(0.5, 2)
	s.replaced(node)
}

// votersForget restarts most controllers at about the end of a cut-off worker's lease, and then lets it reach them, but no store.
// They have forgotten their seals, and are kept apart so that there is no leader to refuse it.
func votersForget(s *scene) {
	_, node := s.victim()
	s.wait(5, 5.5) // Its last long grant runs out.
	for _, store := range s.nodes(onStores) {
		s.cut(store, "both", node)
	}
	lasting := s.open
	s.open = nil
	s.cut(node, "both", "controller", "gateway")
	s.wait(1.4, 2.2)
	controllers := s.nodes(onControllers)
	s.fail("kill", controllers[1:]...)
	passing := s.open
	s.open = lasting
	s.cut(controllers[0], "both", "controller", node) // It remembers its seal.
	s.cut(controllers[1], "both", "controller")
	lasting, s.open = s.open, passing
	s.mend()
	s.wait(2, 3)
	s.open = lasting
}

// controllersFromBackup sets all controllers back to before a failover, and lets the worker that was fenced reach them, but no store.
// Their disks still list its lease.
func controllersFromBackup(s *scene) {
	controllers := s.nodes(onControllers)
	s.fail("kill", controllers...)
	for _, name := range controllers {
		s.do(func() error { return s.c.run(s.ctx, "cp", "-a", s.c.disk(name), s.c.disk(name)+".old") })
	}
	s.mend()
	_, node := s.victim()
	for _, store := range s.nodes(onStores) {
		s.cut(store, "both", node)
	}
	lasting := s.open
	s.open = nil
	s.cut(node, "both", "controller", "gateway")
	s.replaced(node)
	for _, name := range controllers {
		s.inflict(history.Fault{Kind: history.OldDisk, Node: name}, s.command("kill", name), s.command("start", name))
	}
	for _, name := range controllers {
		disk := s.c.disk(name)
		s.do(func() error {
			return errors.Join(s.c.erase(name), s.c.run(s.ctx, "cp", "-aT", disk+".old", disk), os.RemoveAll(disk+".old"))
		})
	}
	s.mend()
	s.wait(3, 5)
	s.open = lasting
}

// other draws any worker but one.
func (s *scene) other(node string) string {
	return slices.DeleteFunc(s.nodes(onWorkers), func(n string) bool { return n == node })[0]
}
