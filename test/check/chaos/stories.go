package chaos

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/record"
)

var stories = []story{
	{"death", onWorkers, 2, func(s *scene) { pastLease(s, s.pick("kill", "wipe")) }},
	{"death-in-commit", onWorkers, 2, deathInCommit},
	{"death-after-ack", onWorkers, 2, deathAfterAck},
	{"death-in-restore", onWorkers, 2, func(s *scene) { inRestore(s, "kill") }},
	{"stall-in-restore", onWorkers, 2, func(s *scene) { inRestore(s, s.pick("pause", "hang", "isolate")) }},
	{"death-in-drain", onWorkers, 3, deathInDrain},
	{"death-after-drain", onWorkers, 3, func(s *scene) { _, node := s.victim(); deathAfterDrain(s, node, record.Patience) }},
	{"drain-of-streams", onWorkers, 2, func(s *scene) { deathAfterDrain(s, s.host(history.Streaming), record.Patience) }},
	{"hasty-drain", onWorkers, 1, func(s *scene) { deathAfterDrain(s, s.host(history.Streaming), 1500*time.Millisecond) }},
	{"spoilt-copies", onWorkers, 3, spoiltCopies},
	{"forced-drain", onWorkers, 2, forcedDrain},
	{"fault-in-long-restore", onWorkers, 4, faultInLongRestore},
	{"forwarder-fails", onWorkers, 3, forwarderFails},
	{"reboot", onWorkers, 3, func(s *scene) { _, node := s.victim(); s.fail("kill", node) }},
	{"pause", onWorkers, 1, func(s *scene) { pastLease(s, "pause") }},
	{"hang", onWorkers, 1, func(s *scene) { pastLease(s, "hang") }},
	{"partition", onWorkers, 1, func(s *scene) { pastLease(s, "isolate") }},
	{"hung-partition", onWorkers, 1, func(s *scene) { pastLease(s, "hang", "isolate") }},
	{"one-way", onWorkers, 2, func(s *scene) { pastLease(s, s.pick("deaf", "mute")) }},
	{"only-outside", onWorkers, 2, onlyOutside},
	{"only-store", onWorkers, 1, func(s *scene) { cutOff(s, "both", 7, "controller", "gateway", "client") }},
	{"only-controllers", onWorkers, 1, func(s *scene) { cutOff(s, "both", 7, "store", "gateway", "client") }},
	{"lost-replies", onWorkers, 2, func(s *scene) { cutOff(s, "in", 2, s.pick("store", "controller", "store-1")) }},
	{"near-lease", onWorkers, 3, func(s *scene) { interrupt(s, 1, 1.8) }},
	{"near-long-grant", onWorkers, 2, func(s *scene) { interrupt(s, 3.5, 5.5) }},
	{"blip", onWorkers, 4, func(s *scene) { interrupt(s, 0.3, 0.9) }},
	{"false-alarm", onWorkers, 2, falseAlarm},
	{"successor-dies", onWorkers, 2, successorDies},
	{"death-in-call", onWorkers, 4, deathInCall},
	{"death-at-rest", onWorkers, 2, deathAtRest},
	{"target-fails", onWorkers, 4, targetFails},
	{"greedy-neighbour", onWorkers, 1, greedyNeighbour},
	{"neighbour-fills-disk", onWorkers, 1, neighbourFillsDisk},
	{"restart", onWorkers, 3, func(s *scene) { _, node := s.victim(); s.fail("restart", node) }},
	{"planned-restart", onWorkers, 3, func(s *scene) { _, node := s.victim(); s.terminate(node) }},
	{"planned-restart-in-load", onWorkers, 2, restartInLoad},
	{"stubborn-neighbour", onWorkers, 4, stubbornNeighbour},
	{"fault-in-move", onWorkers, 4, faultInMove},
	{"fault-in-nap", onWorkers, 3, faultInNap},
	{"starved-in-restore", onWorkers, 1, starvedInRestore},
	{"starved-in-move", onWorkers, 2, starvedInMove},
	{"stall-in-move", onWorkers, 2, stallInMove},
	{"block-servers-die", onWorkers, 1, func(s *scene) { _, node := s.victim(); s.crash(node, blockServer); s.replaced() }},
	{"watchdog-dies", onWorkers, 1, watchdogDies},
	{"tracer-dies", onWorkers, 2, tracerDies},
	{"suspend", onWorkers, 1, func(s *scene) { actor, _ := s.victim(); s.do(func() error { return s.r.Nap(s.ctx, actor) }) }},
	{"worker-full", onWorkers, 1, fullDisk},

	{"store-fault", onStores, 10, oneNode},
	{"store-wipe", onStores, 2, wipe},
	{"store-split", onStores, 2, split},
	{"store-outage", onStores, 3, outage},
	{"store-restart", onStores, 4, restartAll},
	{"store-planned-restart", onStores, 3, plannedRestart},
	{"store-full", onStores, 1, fullDisk},
	{"store-flipped-data", onStores, 1, flippedData},
	{"store-flipped-metadata", onStores, 1, flippedMetadata},
	{"store-old-disk", onStores, 1, oldDisk},

	{"controller-fault", onControllers, 10, oneNode},
	{"controller-wipe", onControllers, 2, wipe},
	{"controller-split", onControllers, 2, split},
	{"controller-outage", onControllers, 3, outage},
	{"controller-restart", onControllers, 4, restartAll},
	{"controller-planned-restart", onControllers, 3, plannedRestart},
	{"controller-full", onControllers, 1, fullDisk},
	{"controllers-lost", onControllers, 2, func(s *scene) { s.fail("wipe", s.nodes(s.lane)...) }},

	{"gateway-fault", onGateway, 6, oneNode},
	{"gateway-planned-restart", onGateway, 2, plannedRestart},
	{"gateway-hasty-stop", onGateway, 0, hastyStop},
	{"egress-hasty-stop", onEgress, 0, withEgress(hastyStop)},
	{"egress-fault", onEgress, 6, withEgress(oneNode)},
	{"egress-planned-restart", onEgress, 2, withEgress(plannedRestart)},

	{"death-in-takeover", onAll, 4, deathInTakeover},
	{"death-in-slow-call", onAll, 3, deathInSlowCall},
	{"outage-in-long-restore", onAll, 2, outageInLongRestore},
	{"move-in-outage", onAll, 2, moveInOutage},
	{"egress-dies-in-drain", onAll, 2, withEgress(egressDiesInDrain)},
	{"egress-sleeps-through-death", onAll, 2, withEgress(egressSleepsThroughDeath)},
	{"source-dies-in-outage", onAll, 2, sourceDiesInOutage},
	{"controllers-from-backup", onAll, 2, controllersFromBackup},
	{"voters-forget", onAll, 3, votersForget},
	{"stores-fill-up", onAll, 1, storesFillUp},
	{"leader-cut-off", onAll, 3, leaderCutOff},
	{"leader-goes-in-drain", onAll, 3, leaderGoesInDrain},
	{"restart-without-a-store", onAll, 3, restartWithout(1)},
	{"restart-in-outage", onAll, 3, restartWithout(2)},
	{"slow-restart", onAll, 3, slowRestart},
	{"death-in-restart", onAll, 1, deathInRestart},
	{"namesake", onAll, 2, namesake},
	{"worker-disk-hangs", onAll, 1, workersDiskHangs},
	{"double-outage", onAll, 2, doubleOutage},
	{"power-cut", onAll, 3, powerCut},
	{"down-and-up", onAll, 2, downAndUp},
	{"two-disks-lost", onAll, 0, twoDisksLost},    // Only on request: after other stories, the last copy may have flipped bits.
	{"store-stays-full", onAll, 0, diskStaysFull}, // These take long.
	{"store-disk-hangs", onAll, 0, diskHangs},
	{"store-zone-and-disk", onAll, 0, zoneAndDisk},
	{"store-disks-return", onAll, 0, disksGoAndReturn},
	{"store-leaves-and-joins", onAll, 0, leavesAndJoins},
	{"hasty-recovery", onAll, 0, hastyRecovery},
	{"revocation", onAll, 0, revocation},
	{"callers-vanish", onAll, 0, func(s *scene) { s.r.LoseCallers(s.ctx, s.strike) }},
	{"container-stop", onAll, 0, containerStop},
	{"short-of-memory", onAll, 0, shortOfMemory},
	{"spot-notice", onAll, 0, spotNotice},
	{"without-store", onAll, 0, withoutStore},
	{"slow-successor", onAll, 0, slowSuccessor},
	{"zone-lost", onAll, 0, zoneLost},
	{"zone-lost-in-drain", onAll, 0, zoneLostInDrain},
	{"every-neighbour", onAll, 0, everyNeighbour},
	{"hungry-neighbour", onAll, 0, hungryNeighbour},
	{"hot-owner-fails", onAll, 0, hotOwnerFails},
	{"hot-owner-restarts", onAll, 0, hotOwnerRestarts},
	{"hot-heir-restarts", onAll, 0, hotHeirRestarts},
	{"hot-follower-fails", onAll, 0, hotFollowerFails},
	{"hot-instance-ends", onAll, 0, hotInstanceEnds},
	{"hot-follower-drains", onAll, 0, hotFollowerDrains},
	{"hot-both-fail", onAll, 0, hotBothFail},
	{"hot-store-fails", onAll, 0, hotStoreFails},
	{"hot-store-fails-first", onAll, 0, hotStoreFailsFirst},
	{"hot-in-call", onAll, 0, hotInCall},
	{"hot-spoilt-cut", onAll, 0, hotSpoiltCut},
	{"hot-death-in-stripe", onAll, 0, hotDeathInStripe},
	{"hot-restart", onAll, 0, hotRestart},
	{"hot-rollback", onAll, 0, func(s *scene) { s.r.RollBackFollowed(s.ctx, s.strike) }},
	{"hot-follower-stays-away", onAll, 0, hotFollowerStaysAway},
	{"hot-leader-fails", onAll, 0, hotLeaderFails},
	{"hot-early-outage", onAll, 0, hotEarlyOutage},
	{"hot-long-outage", onAll, 0, hotLongOutage},
	{"hot-saved-and-both-lost", onAll, 0, hotSavedAndBothLost},
	{"hot-unheard", onAll, 0, unheard(func(s *scene, _ unheardRun) { s.wait(0, 2) })},
	{"hot-unheard-too-long", onAll, 0, unheard(outlastDeadline)},
	{"hot-unheard-successor-fails", onAll, 0, unheard(failSuccessor)},
	{"hot-unheard-successor-restarts", onAll, 0, unheard(restartSuccessor)},
	{"hot-unheard-store-fails", onAll, 0, unheard(failStore)},
	{"hot-unheard-leader-fails", onAll, 0, unheard(failLeader)},
	{"hot-unheard-in-call", onAll, 0, unheard(callSuccessor)},
	{"hot-unheard-owner-returns", onAll, 0, unheard(returnOwner)},
	{"hot-unheard-exit", onAll, 0, exitUnheard},
	{"hot-ended-and-all-lost", onAll, 0, func(s *scene) { s.r.SaveFollowed(s.ctx, func() { s.fail("wipe", s.nodes(onWorkers)...); s.mend() }) }},
	{"hot-crowd", onAll, 0, hotCrowd},
	{"key-change", onAll, 0, keyChange},
	{"upgrade", onAll, 0, upgrade(false)},
	{"upgrade-reversed", onAll, 0, upgrade(true)},
	{"errands", onAll, 0, func(s *scene) { s.r.RunErrands(s.ctx) }},
	{"calm", onAll, 0, func(s *scene) { s.wait(8, 9) }},
}

// pastLease fails a busy worker until its actors run elsewhere. They must not need its return.
func pastLease(s *scene, kinds ...string) {
	_, node := s.victim()
	for _, kind := range kinds {
		s.fail(kind, node)
	}
	s.replaced(node)
}

func interrupt(s *scene, low, high float64) {
	_, node := s.victim()
	s.fail(s.pick("isolate", "deaf", "mute", "pause", "hang"), node)
	s.wait(low, high)
}

func cutOff(s *scene, direction string, seconds float64, peers ...string) {
	_, node := s.victim()
	s.cut(node, direction, peers...)
	s.wait(seconds, seconds+1)
}

// onlyOutside leaves a worker its way to the outside service, so that only its fence can silence it.
func onlyOutside(s *scene) {
	_, node := s.victim()
	if s.IntN(2) == 0 {
		s.fail("hang", node)
	}
	s.cut(node, "both", "store", "controller", "gateway")
	s.replaced(node)
	s.wait(0.5, 1)
}

func deathInCommit(s *scene) {
	actor, node := s.victim()
	stop, wait := s.keepSaving(actor)
	defer wait()
	s.wait(0.1, 0.3)
	s.fail("kill", node)
	stop()
	s.replaced(node)
}

// keepSaving asks for one checkpoint after another.
func (s *scene) keepSaving(actor int) (stop, wait func()) {
	ctx, stop := context.WithCancel(s.ctx)
	return stop, beside(func() {
		for ctx.Err() == nil {
			s.r.Checkpoint(ctx, actor)
		}
	})
}

// tracerDies kills a worker's tracer so often that some deaths fall in a pause.
func tracerDies(s *scene) {
	actor, node := s.victim()
	stop, wait := s.keepSaving(actor)
	defer wait()
	defer stop()
	s.inflict(history.Fault{Kind: history.Tracer, Node: node}, func() error { return nil }, func() error { return nil })
	for range 12 {
		s.wait(0.05, 0.25)
		s.do(func() error { return s.c.kill(node, "stet-tracer") })
	}
}

// twoDisksLost leaves one store, which was ready to the end and so must have every write.
func twoDisksLost(s *scene) {
	nodes := s.nodes(onStores)
	s.fail("wipe", nodes[:2]...)
	s.mend()
	s.inflict(history.Fault{Kind: history.Recover, Node: nodes[2]}, func() error {
		return s.r.Await(s.ctx, func() []string { // It refuses until both answer.
			if err := s.c.stet(s.ctx, "node", "recover", "--accept-loss"); err != nil {
				return []string{err.Error()}
			}
			return nil
		})
	}, func() error { return nil })
}

func deathAfterAck(s *scene) {
	actor, node := s.victim()
	s.r.Checkpoint(s.ctx, actor)
	s.fail("kill", node)
	s.replaced(node)
}

func deathInTakeover(s *scene) {
	_, node := s.victim()
	s.fail("kill", node)
	s.wait(0.3, 2)
	s.fail("kill", s.nodes(onControllers)[0], s.nodes(onStores)[0])
	s.replaced(node)
}

// deathInDrain kills the drained worker, or one that takes its actors.
func deathInDrain(s *scene) {
	_, node := s.victim()
	drained := beside(func() { _ = s.r.Drain(s.ctx, node, record.Patience) }) // The history has its error.
	s.wait(0, 0.3)
	dead := s.pick(node, s.nodes(onWorkers)[0])
	s.fail("kill", dead)
	drained()
	s.replaced(dead)
	s.mend()
	s.do(func() error { return s.r.Uncordon(s.ctx, node) })
}

func deathAfterDrain(s *scene, node string, timeout time.Duration) {
	if s.r.Drain(s.ctx, node, timeout) == nil {
		s.fail("wipe", node)
		s.replaced(node)
		s.mend()
	}
	s.do(func() error { return s.r.Uncordon(s.ctx, node) })
}

func faultInMove(s *scene) {
	actor, node := s.victim()
	defer beside(func() { s.r.Move(s.ctx, actor, "") })()
	s.wait(0, 0.15)
	s.fail(s.pick("restart", "restart", "deaf", "pause", "kill"), s.pick(node, node, s.nodes(onWorkers)[0]))
	s.wait(0.2, 1)
	s.mend()
}

// faultInNap fails the large actor's worker while that is suspended, resumed or loaded.
func faultInNap(s *scene) {
	actor := s.r.Find(history.Large)
	defer beside(func() { _ = s.r.Nap(s.ctx, actor) })() // The history says if it is stuck.
	s.wait(0, 0.5)
	s.fail(s.pick("restart", "restart", "restart", "pause", "kill"), s.r.Node(actor))
	s.wait(0.2, 1)
	s.mend()
}

// starvedInRestore cuts a worker off from the store while it restores the large actor, which may then have to go on elsewhere. The others must stay.
func starvedInRestore(s *scene) {
	actor := s.r.Find(history.Large)
	defer beside(func() { _ = s.r.Nap(s.ctx, actor) })() // The history says if it is stuck.
	s.wait(0.1, 0.5)
	s.cut(s.r.Node(actor), "both", "store")
	s.wait(18, 20)
	s.mend()
}

func stallInMove(s *scene) {
	actor, node := s.victim()
	defer beside(func() { s.r.Move(s.ctx, actor, "") })()
	s.wait(0, 0.2)
	node = s.pick(node, s.nodes(onWorkers)[0])
	s.fail(s.pick("pause", "hang", "isolate"), node)
	s.wait(6, 6)
	s.replaced(node)
	s.mend()
}

// starvedInMove cuts the source or the target of a move off from the store, for longer than the actor may be kept stopped.
func starvedInMove(s *scene) {
	actor, node := s.victim()
	target := s.other(node)
	defer beside(func() { s.r.Move(s.ctx, actor, target) })()
	s.wait(0, 0.3)
	s.cut(s.pick(node, target), s.pick("both", "in"), "store")
	s.wait(5, 8)
	s.mend()
}

// watchdogDies leaves only the kernel to silence a hung worker's actors.
func watchdogDies(s *scene) {
	_, node := s.victim()
	s.fail("hang", node)
	s.crash(node, "stet-watchdog")
	s.replaced(node)
	s.wait(1.5, 2)
}

// leaderCutOff kills a worker while the leading controller still leads, but cannot do all of its job.
func leaderCutOff(s *scene) {
	_, node := s.victim()
	if leader := s.r.Leader(s.ctx); leader != "" {
		s.cut(leader, "both", s.pick("store", "worker", "gateway"))
	}
	s.fail("kill", node)
	s.replaced(node)
}

func oneNode(s *scene) {
	s.fail(s.pick("kill", "pause", "isolate", "deaf", "mute", "restart"), s.nodes(s.lane)[0])
	s.wait(0.3, 4)
}

func wipe(s *scene) { s.fail("wipe", s.nodes(s.lane)[0]) }

// split parts a node from one or both others of its role. Its clients still reach it.
func split(s *scene) {
	nodes := s.nodes(s.lane)
	s.cut(nodes[0], s.pick("both", "in"), nodes[1:2+s.IntN(2)]...)
	s.wait(2, 5)
}

// outage fails most or all nodes of a role for longer than a lease.
func outage(s *scene) {
	s.wait(2, 2.5) // Actors that have just been restored finish their fetches.
	s.fail(s.pick("kill", "pause", "isolate"), s.nodes(s.lane)[s.IntN(2):]...)
	s.wait(8.5, 9)
}

func restartAll(s *scene) { s.fail("kill", s.nodes(s.lane)...) }

func doubleOutage(s *scene) {
	s.fail(s.pick("kill", "pause", "isolate"), slices.Concat(s.nodes(onStores), s.nodes(onControllers))...)
	s.wait(5, 7)
}

func powerCut(s *scene) {
	all := slices.Concat(s.nodes(onWorkers), s.nodes(onStores), s.nodes(onControllers), s.nodes(onGateway), s.nodes(onEgress))
	s.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	s.fail("kill", all...)
}

// downAndUp stops the cluster in good order, which must lose nothing.
func downAndUp(s *scene) {
	s.do(func() error {
		return s.r.Handover(s.ctx, history.Handover{Verb: "down"}, func(ctx context.Context) error { return s.c.stet(ctx, "down") })
	})
	s.inflict(history.Fault{Kind: "down", Node: "gateway-1"}, func() error { return nil }, func() error { return s.c.up(s.ctx) })
}

// flippedData always damages the same store, since no store can survive the same flip in every copy.
func flippedData(s *scene) {
	const node = "store-2"
	damage := func() error { return flip(s.Rand, filepath.Join(s.c.disk(node), "data"), 200) }
	s.inflict(history.Fault{Kind: "flip", Node: node}, damage, func() error { return nil })
}

// zoneAndDisk has a worker's actors restored from a store that has lost the disks of a zone, and has damaged data in another.
func zoneAndDisk(s *scene) {
	flippedData(s)
	s.fail("wipe", s.firstZone(onStores)...)
	s.wait(2, 3)
	deathAfterAck(s)
}

func flippedMetadata(s *scene) {
	node := s.nodes(onStores)[0]
	s.inflict(history.Fault{Kind: "flip", Node: node}, s.command("kill", node), s.command("start", node))
	s.do(func() error { return flip(s.Rand, filepath.Join(s.c.disk(node), "meta"), 2) })
}

// oldDisk has a store come back with its disk as it was a few seconds ago.
func oldDisk(s *scene) {
	const node = "store-1" // The others' disks are mounts.
	disk := s.c.disk(node)
	s.fail("kill", node)
	s.do(func() error { return s.c.run(s.ctx, "cp", "-a", disk, disk+".old") })
	s.mend()
	s.wait(2, 4)
	s.inflict(history.Fault{Kind: history.OldDisk, Node: node}, s.command("kill", node), s.command("start", node))
	s.do(func() error { return errors.Join(os.RemoveAll(disk), os.Rename(disk+".old", disk)) })
}
