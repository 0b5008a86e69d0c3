package chaos

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/record"
)

// These stories need a bursty actor, or one of the kind [history.Hot], whose follower has a cut that the store lacks.

// hotBandwidth is what workers may send the store in a plan that has one of them. It keeps that actor waiting.
const hotBandwidth = 4_000_000

// crowd is one hot actor more than a worker keeps.
const crowd = 5

func (p Plan) bandwidth() int {
	if slices.Contains(p.Stories, "hot-crowd") {
		return crowd * hotBandwidth
	}
	if p.Bursty { // Those are smaller.
		return hotBandwidth / 2
	}
	if slices.ContainsFunc(p.Stories, func(name string) bool { return strings.HasPrefix(name, "hot-") }) {
		return hotBandwidth
	}
	return 0
}

// ahead waits for such a cut.
func (s *scene) ahead() (actor int, owner, follower string) {
	var a *v1.Actor
	s.do(func() (err error) { actor, a, err = s.r.Ahead(s.ctx, s.IntN(1<<20)); return err })
	return actor, a.GetNode(), s.followerOf(a)
}

// followerOf draws another worker if the leader has named none just now.
func (s *scene) followerOf(a *v1.Actor) string { return cmp.Or(a.GetFollower(), s.other(a.GetNode())) }

func (s *scene) failLeader() {
	if leader := s.r.Leader(s.ctx); leader != "" {
		s.fail(s.pick("kill", "pause", "isolate"), leader)
	}
}

func (s *scene) anyEnd() string { return s.pick("kill", "pause", "hang", "isolate") }

// intoAdoption fails the owner, and returns at once, in its follower's rebuild, or in its upload.
func intoAdoption(s *scene) (owner, follower string) {
	actor, owner, follower := s.ahead()
	s.wait(0, 3)
	switch s.fail(s.anyEnd(), owner); s.IntN(4) {
	case 0:
	case 1:
		s.wait(0.4, 1.6)
	default:
		s.heir(actor, owner)
	}
	return owner, follower
}

func hotOwnerFails(s *scene) {
	owner, _ := intoAdoption(s)
	s.replaced(owner)
}

func hotOwnerRestarts(s *scene) {
	_, owner, _ := s.ahead()
	s.wait(0, 3)
	s.restart(owner)
	s.wait(0, 4)
	s.fail("kill", owner)
	s.replaced(owner)
}

// hotHeirRestarts restarts a successor whose instance may still be reading the cut that it has been sent.
func hotHeirRestarts(s *scene) {
	actor, owner, _ := s.ahead()
	s.fail("kill", owner)
	s.do(func() error { return s.r.Moved(s.ctx, actor, owner) })
	s.restart(s.r.Node(actor))
}

func hotInstanceEnds(s *scene) {
	_, owner, _ := s.ahead()
	s.wait(0, 3)
	s.crash(owner, blockServer)
	s.wait(0, 3)
}

func hotFollowerDrains(s *scene) {
	_, owner, follower := s.ahead()
	drained := beside(func() { _ = s.r.Drain(s.ctx, follower, record.Patience) }) // The history has its outcome.
	s.wait(0, 2)
	s.fail(s.anyEnd(), owner)
	s.replaced(owner)
	drained()
	s.do(func() error { return s.r.Uncordon(s.ctx, follower) })
}

func hotFollowerFails(s *scene) {
	_, _, follower := s.ahead()
	s.wait(0, 3)
	s.fail(s.pick("kill", "wipe", "restart", "pause", "hang", "isolate"), follower)
	s.wait(1, 8)
	s.mend()
	hotOwnerFails(s)
}

// hotFollowerStaysAway gives another worker the time to follow in its place, and then fails the owner too.
func hotFollowerStaysAway(s *scene) {
	actor, _, follower := s.ahead()
	s.fail(s.anyEnd(), follower)
	s.wait(17, 20)
	s.strike(s.r.Node(actor))
}

func hotLeaderFails(s *scene) {
	owner, _ := intoAdoption(s)
	s.failLeader()
	s.replaced(owner)
}

// hotLongOutage has cuts go on without the store, through a restart of the owner and the start of a program that is new to the actor. Then the owner fails.
func hotLongOutage(s *scene) {
	actor, owner, _ := s.ahead()
	s.fail(s.pick("kill", "pause", "isolate"), s.nodes(onStores)[s.IntN(2):]...)
	s.wait(0, 3)
	s.r.Start(s.ctx, actor, "timeout", "30", s.pick("sha1sum", "sha512sum", "b2sum", "sort", "wc", "tac"), "-")
	if s.wait(0, 3); s.IntN(3) > 0 {
		s.restart(owner)
	}
	s.wait(17, 19)
	s.fail(s.anyEnd(), owner)
	s.wait(0, 3)
}

// hotEarlyOutage takes the store away before a new worker, or a new instance, is likely to have committed. Cuts must go on all the same.
func hotEarlyOutage(s *scene) {
	actor, owner, _ := s.ahead()
	if s.IntN(2) == 0 {
		s.restart(owner)
	} else {
		s.r.Move(s.ctx, actor, "")
	}
	s.wait(0, 0.5)
	s.fail(s.pick("pause", "isolate"), s.nodes(onStores)[1:]...)
	s.wait(18, 20)
}

// hotSavedAndBothLost wipes the owner and the follower, or all workers, as soon as a call has said that the actor is saved.
func hotSavedAndBothLost(s *scene) {
	actor, owner, follower := s.ahead()
	s.r.Confirm(s.ctx, actor, s.IntN(1<<20))
	lost := []string{owner, follower}
	if s.IntN(3) == 0 || s.r.Owner(s.ctx, actor) != owner {
		lost = s.nodes(onWorkers)
	}
	s.fail("wipe", lost...)
}

func hotBothFail(s *scene) {
	owner, follower := intoAdoption(s)
	s.fail(s.anyEnd(), follower)
	s.replaced(owner, follower)
}

func hotStoreFails(s *scene) {
	owner, follower := intoAdoption(s)
	if s.IntN(3) == 0 { // Its swaps land, and it does not hear so.
		s.cut(follower, "in", "store")
		s.replaced(owner)
		return
	}
	s.fail(s.pick("kill", "pause", "isolate"), s.nodes(onStores)[s.IntN(3):]...)
	s.wait(3, 14)
}

// hotInCall fails the owner or the follower while a call has the store catch up.
func hotInCall(s *scene) {
	actor, owner, follower := s.ahead()
	defer beside(s.losslessCall(actor))()
	s.wait(0, 1.5)
	node := s.pick(owner, follower)
	s.fail(s.anyEnd(), node)
	s.replaced(node)
	s.mend()
}

// hotStoreFailsFirst has commits wait for the store, and the owner fail before that is back.
func hotStoreFailsFirst(s *scene) {
	_, owner, _ := s.ahead()
	s.wait(2, 5)
	s.fail(s.pick("kill", "pause", "isolate"), s.nodes(onStores)[s.IntN(2):]...)
	s.wait(1, 8)
	s.fail(s.anyEnd(), owner)
	s.wait(0, 6)
}

// hotSpoiltCut damages the follower's cut and mirror as the owner dies.
func hotSpoiltCut(s *scene) {
	_, owner, follower := s.ahead()
	damage := func() error {
		node, err := local.Describe(s.c.dir, follower)
		if err != nil {
			return err
		}
		if s.IntN(2) == 0 {
			return errors.Join(flip(s.Rand, filepath.Join(node.Disk, "warm"), 3), SpoilCuts(node, 1<<30))
		}
		return errors.Join(spoil(s.Rand, filepath.Join(node.Disk, "warm")), SpoilCuts(node, 1<<20))
	}
	s.inflict(history.Fault{Kind: history.Spoil, Node: follower}, damage, func() error { return nil })
	s.fail("kill", owner)
	s.replaced(owner)
}

// hotDeathInStripe kills a worker that sends large packs without a rest, while one store node is slow to take its part of each.
func hotDeathInStripe(s *scene) {
	actor := s.r.Find(history.Hot)
	s.slow(s.nodes(onStores)[0])
	stop, wait := s.keepSaving(actor)
	defer wait()
	s.wait(0.5, 3)
	node := s.r.Node(actor)
	s.fail("kill", node)
	stop()
	s.replaced(node)
}

// strike fails the worker of an errand's actor until the others run elsewhere.
func (s *scene) strike(node string) {
	s.fail(s.anyEnd(), node)
	s.replaced(node)
}

func hotRestart(s *scene) {
	delay := record.Patience
	if s.IntN(2) == 0 {
		delay = time.Duration(s.Float64() * float64(time.Second))
	}
	s.r.RestartFollowed(s.ctx, delay, s.strike)
}

// hotCrowd waits until one of too many hot actors is moved, and kills the worker that it went to. It needs five of them, and --node.
func hotCrowd(s *scene) {
	first := s.r.Find(history.Hot)
	node := s.r.Node(first)
	heir := node
	s.underStrain(node, func() {
		s.do(func() error {
			return s.r.Await(s.ctx, func() []string {
				for actor := first; actor < first+crowd; actor++ {
					if heir = s.r.Node(actor); heir != node {
						return nil
					}
				}
				return []string{"no hot actor leaves " + node}
			})
		})
	})
	s.strike(heir)
}
