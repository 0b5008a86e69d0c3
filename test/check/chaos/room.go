package chaos

import (
	"fmt"
	"os"
	"slices"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/node/network/networktest"
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/record"
)

func fullDisk(s *scene) {
	nodes := s.nodes(s.lane)
	s.shrink("full", nodes[slices.IndexFunc(nodes, func(n string) bool { return slices.Contains(fillable, n) })], 0)
	s.wait(3, 6)
}

func (s *scene) shrink(kind, node string, free int64) {
	s.inflict(history.Fault{Kind: kind, Node: node}, func() error { return s.c.fill(node, free) }, func() error { return s.c.resize(node, roomy) })
}

// neighbour runs a script beside the actors of a worker, until the scene is mended.
func (s *scene) neighbour(node, script string) (name string) {
	s.inflict(history.Fault{Kind: history.Neighbour, Node: node},
		func() error { name = s.r.Neighbour(s.ctx, node, script); return nil }, func() error { return s.r.Discard(s.ctx, name) })
	return name
}

// greedyNeighbour takes all the memory, processor time or log that it can get.
func greedyNeighbour(s *scene) {
	_, node := s.victim()
	s.neighbour(node, s.pick(
		"while :; do tail /dev/zero; done",
		"for i in 1 2 3 4; do while :; do (:); done & done; wait",
		"yes",
	))
	s.wait(4, 6)
}

// crowd has a tenant be greedy on a worker, whose other actors must still be saved.
func (s *scene) crowd(node string, greed record.Greed) {
	s.inflict(history.Fault{Kind: history.Neighbour, Node: node}, func() (err error) {
		s.r.Crowd(s.ctx, greed, node, networktest.Public.String(), func() { err = s.r.Saved(s.ctx, s.r.Now()) })
		return err
	}, func() error { return nil })
	s.mend()
}

// stubbornNeighbour is greedy in one way.
func stubbornNeighbour(s *scene) {
	_, node := s.victim()
	s.crowd(node, record.Greeds[s.IntN(len(record.Greeds))])
}

// everyNeighbour is greedy in each way on one worker, which must then still be able to start.
func everyNeighbour(s *scene) {
	_, node := s.victim()
	const hidden = "/usr/share/common-licenses" // Debian and Ubuntu have it, and no program needs it.
	path := config.BundlePath(s.c.dir, node)
	var settings config.File
	s.do(func() (err error) {
		if _, err = os.Stat(hidden); err == nil {
			settings, err = config.Load(path)
		}
		return err
	})
	restartHiding := func(paths ...string) {
		changed := settings
		changed.Hide = append(paths, settings.Hide...)
		s.do(func() error { return config.WritePrivate(path, changed.Encode()) })
		s.terminate(node)
	}
	restartHiding(hidden)
	s.settle()
	s.wait(8, 10) // The restart must excuse nothing that follows.
	for _, greed := range append([]record.Greed{record.Prying(hidden)}, record.Greeds...) {
		s.crowd(node, greed)
	}
	s.crowdMemory(node)
	restartHiding()
}

// hungryNeighbour goes up to each bound on a node's memory and on a controller's calls that a few GB can reach.
func hungryNeighbour(s *scene) {
	_, node := s.victim()
	s.crowdMemory(node)
}

func (s *scene) crowdMemory(node string) {
	s.resize(onControllers, fmt.Sprint(record.ControllerMemory))
	s.resize(onGateway, fmt.Sprint(record.GatewayMemory))
	s.wait(8, 10) // The restarts must excuse nothing that follows.
	for _, greed := range record.MemoryGreeds {
		s.crowd(node, greed)
	}
	s.resize(onControllers, "off")
	s.resize(onGateway, "off")
}

// resize starts some nodes anew, one by one, and tells them how much memory to count on. The kernel does not hold them to it.
func (s *scene) resize(of lane, memory string) {
	for _, node := range s.nodes(of) {
		s.inflict(history.Fault{Kind: "kill", Node: node}, s.command("kill", node), func() error {
			return s.c.run(s.ctx, "env", "GOMEMLIMIT="+memory, s.c.binary, "fault", "start", node)
		})
		s.settle()
	}
}

// neighbourFillsDisk writes, within its own limit, more than its worker has room for.
func neighbourFillsDisk(s *scene) {
	const node = "worker-4"
	if actor, at := s.victim(); at != node {
		s.r.Move(s.ctx, actor, node)
	}
	s.shrink(history.Neighbour, node, 512<<20)
	s.neighbour(node, "yes | head -c 900M > big; sync big; sleep 600")
	s.wait(8, 10)
}

// storesFillUp leaves most stores room for the live data, but not for a minute's history. Every actor must still be saved.
func storesFillUp(s *scene) {
	const reserve, room = 260 << 20, 200 << 20
	_, node := s.victim()
	hog := s.neighbour(node, "while :; do dd if=/dev/urandom of=noise bs=1M count=24 conv=notrunc 2>/dev/null; curl -s -X POST --unix-socket /run/stet/socket http://stet/checkpoint; sleep 0.3; done")
	for _, store := range []string{"store-2", "store-3"} {
		s.shrink(history.ShortOfRoom, store, reserve+room)
	}
	s.wait(12, 14)
	s.do(func() error { return s.r.Saved(s.ctx, s.r.Now()) })
	s.do(func() error { return s.r.SaveNeighbour(s.ctx, hog) })
}
