package chaos

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/record"
)

// terminate sends SIGTERM to a node's process, which is started again once it has ended. Mend waits for that.
func (s *scene) terminate(node string) { s.terminateAs(history.Terminate, node) }

func (s *scene) terminateAs(kind, node string) {
	old := s.process(node, func(pid int) bool { return pid != 0 })
	s.inflict(history.Fault{Kind: kind, Node: node}, func() error { return unix.Kill(old, unix.SIGTERM) }, func() error {
		return s.awaitProcess(node, func(pid int) bool { return pid != 0 && pid != old })
	})
}

// process returns the pid of a node's process, or 0 for none, as soon as wanted takes it.
func (s *scene) process(node string, wanted func(pid int) bool) (found int) {
	s.do(func() error { return s.awaitProcess(node, func(pid int) bool { found = pid; return wanted(pid) }) })
	return found
}

func (s *scene) awaitProcess(node string, wanted func(pid int) bool) error {
	return s.r.Await(s.ctx, func() []string {
		if info, err := local.Describe(s.c.dir, node); err != nil || !wanted(info.Pid) {
			return []string{fmt.Sprint("the process of ", node, " does not end or start")}
		}
		return nil
	})
}

// terminateSlowly is terminate with a supervisor that starts no new process until release is called.
func (s *scene) terminateSlowly(node string) (release func()) {
	release = s.holdKeeper(node)
	s.terminate(node)
	return release
}

func (s *scene) holdKeeper(node string) (release func()) {
	var keepers []int
	signal := func(sig unix.Signal) {
		for _, pid := range keepers {
			_ = unix.Kill(pid, sig) // The node may have been killed.
		}
	}
	s.do(func() (err error) { keepers, err = s.c.find(node, keeper); return err })
	signal(unix.SIGSTOP)
	return func() { signal(unix.SIGCONT) }
}

// configure restarts a node in good order with a further setting. The process after that lacks it again.
func (s *scene) configure(node, setting string) {
	path := config.BundlePath(s.c.dir, node)
	var settings []byte
	s.do(func() (err error) { settings, err = os.ReadFile(path); return err })
	s.do(func() error { return config.WritePrivate(path, append([]byte(setting+"\n"), settings...)) })
	s.terminate(node)
	s.settle()
	s.wait(3, 4) // The cluster can look settled before the new process has read its bundle.
	s.do(func() error { return config.WritePrivate(path, settings) })
}

// slowRestart keeps a worker away for longer than any grant, while an actor of its is asked for. That must cost nothing.
func slowRestart(s *scene) {
	actor, node := s.victim()
	release := s.terminateSlowly(node)
	s.wait(1, 5)
	defer beside(s.losslessCall(actor))()
	s.wait(6, 15)
	release()
	s.mend()
}

// deathInRestart has a host die after its worker has announced a restart, and the leader change during the wait for it.
func deathInRestart(s *scene) {
	_, node := s.victim()
	s.terminateSlowly(node)
	s.wait(0.5, 8)
	s.fail("kill", node)
	s.wait(5, 15)
	if leader := s.r.Leader(s.ctx); leader != "" {
		s.fail("kill", leader)
	}
	s.replaced(node)
}

// restart ends a node's process by SIGTERM or SIGKILL, and returns once there is a new one.
func (s *scene) restart(node string) {
	restart := s.aside()
	if s.IntN(2) == 0 {
		restart.terminate(node)
	} else {
		restart.fail("restart", node)
	}
	s.join(restart)
}

func plannedRestart(s *scene) { s.terminate(s.nodes(s.lane)[0]) }

// hastyStop gives a gateway or an egress node less time to stop than connections last. Those that are left must not end as if complete.
func hastyStop(s *scene) {
	node := s.nodes(s.lane)[0]
	s.configure(node, "stop-timeout: 200ms")
	s.terminateAs("stop-timeout", node)
	s.settle()
	s.wait(3, 4)
}

// restartInLoad asks a worker to restart while it may still be loading the large actor's memory.
func restartInLoad(s *scene) {
	actor := s.r.Find(history.Large)
	s.do(func() error { return s.r.Nap(s.ctx, actor) })
	s.do(func() error { return s.r.Replaced(s.ctx) })
	s.terminate(s.r.Node(actor))
}

// restartWithout returns a story in which a worker's process is restarted while some stores are dead.
func restartWithout(stores int) func(*scene) {
	return func(s *scene) {
		s.wait(2, 2.5) // Actors that have just been restored finish their fetches.
		s.fail("kill", s.nodes(onStores)[:stores]...)
		s.wait(0, 2)
		if _, node := s.victim(); s.IntN(3) > 0 {
			s.terminate(node)
		} else {
			s.do(func() error {
				defer s.r.Fault(history.Fault{Kind: history.Restart, Node: node})()
				return s.command("restart", node)()
			})
		}
		s.wait(7, 8)
	}
}

// leaderGoesInDrain changes the leader during a drain, and during a move onto that worker.
func leaderGoesInDrain(s *scene) {
	_, node := s.victim()
	leader := s.r.Leader(s.ctx)
	defer beside(func() { s.r.Move(s.ctx, s.r.Find(history.Huge), node) })()
	s.wait(0, 0.3)
	var failed error
	drained := beside(func() { failed = s.r.Drain(s.ctx, node, record.Patience) })
	if s.wait(0, 0.3); leader != "" && s.IntN(2) == 0 {
		s.terminate(leader)
	} else if leader != "" {
		s.fail(s.pick("kill", "pause"), leader)
	}
	if drained(); failed == nil {
		s.r.StaysEmpty(s.ctx, node)
	}
	s.mend()
	s.do(func() error { return s.r.Uncordon(s.ctx, node) })
}
