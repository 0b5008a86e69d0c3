# A planned restart froze the actors that a worker kept

**Found by** an independent tester of [operator-6](operator-6-part-of-the-store.md)'s fix.

**How it showed.** Two of five store nodes were down, and a worker was restarted twice, each time after a pause of 2 s. At the second restart the actors whose heads had no quorum froze until the store was back, when a takeover could have rolled them back.

**Causes.** A stopping worker asks the store for a last grant of 5 s.

- Its state machine takes no events by then, so no grant reached a kept actor. That had 1.5 s from the signal.
- It asked once. While some groups have no quorum, the client doubts the live nodes too, and that request can go to a dead one. The stop then took 1.5 s and left any actor only the short lease.

**Fix.** Grants still reach the kept actors during the stop, under the same rules and only for the same lease. The worker asks again every 100 ms, for the same 1.5 s at most.

**Cost.** Up to 15 requests in place of one, when the store is slow or away.

**Test.** `TestAStoppingWorkerLeavesItsKeptActorsALongGrant` left the next worker no time without the fix, and 1.3 s with only its first half.

**Attempt to break it,** by an independent tester, on five store nodes in network namespaces. Six actors each sent a numbered datagram every 50 ms. The first case passed.
In each of 18 rounds two store nodes died, and a worker was restarted and then stopped for 9 s or more. As it stopped, it was cut off from the controllers or the store, let back in, or paused, or the leader was killed. The store came back, so that others took over.
Eight rounds had kept actors. Six others began on 3e6ac60, with its store nodes and one of its controllers throughout. No actor was heard from two workers at once: at least 0.25 s lay between them. None of 2,541 acknowledged states was lost. The test passed 8 of 8 runs.
