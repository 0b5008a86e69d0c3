package chaos

import (
	"path/filepath"
	"time"

	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/record"
)

// heir waits until the head of an actor names another worker than node, and returns that, or "" after a minute.
func (s *scene) heir(actor int, node string) string {
	for giveUp := s.r.Now() + time.Minute; s.r.Now() < giveUp && record.Sleep(s.ctx, 10*time.Millisecond); {
		if owner := s.r.Owner(s.ctx, actor); owner != node && owner != "" {
			return owner
		}
	}
	return ""
}

// inRestore kills a worker, and fails the next owner as soon as the head names it.
func inRestore(s *scene, kind string) {
	actor, node := s.victim()
	s.fail("kill", node)
	heir := s.heir(actor, node)
	if heir != "" {
		s.fail(kind, heir)
	}
	s.replaced(node, heir)
}

// longRestore kills the huge actor's worker, and returns at some point of its restore on the next.
func longRestore(s *scene) (heir string) {
	actor := s.r.Find(history.Huge)
	node := s.r.Node(actor)
	s.fail("kill", node)
	heir = s.heir(actor, node)
	s.wait(0, 2)
	return heir
}

func faultInLongRestore(s *scene) {
	if heir := longRestore(s); heir != "" {
		s.fail(s.pick("kill", "restart", "restart", "pause", "hang", "deaf"), heir)
		s.wait(0.3, 2.5)
	}
}

// outageInLongRestore takes the store away from an actor that has yet to fetch most of its files. It must wait, and see no error.
func outageInLongRestore(s *scene) {
	longRestore(s)
	s.fail(s.pick("kill", "pause", "isolate"), s.nodes(onStores)[s.IntN(2):]...)
	s.wait(5, 14)
}

// spoiltCopies damages what the other workers have fetched ahead, and then kills the worker whose actors they are to take.
func spoiltCopies(s *scene) {
	_, node := s.victim()
	s.wait(2, 4)
	for _, other := range s.nodes(onWorkers) {
		if other != node {
			damage := func() error { return spoil(s.Rand, filepath.Join(s.c.disk(other), "warm")) }
			s.inflict(history.Fault{Kind: history.Spoil, Node: other}, damage, func() error { return nil })
		}
	}
	s.fail("kill", node)
	s.replaced(node)
}
