# A planned restart froze the actors that a worker kept

**Found by** an independent tester of [operator-6](bug-operator-6-part-of-the-store.md)'s fix.

**How it showed.** Two of five store nodes were down, and a worker was restarted twice, each time after a pause of 2 s. At the second restart the actors whose heads had no quorum froze until the store was back, when a takeover could have rolled them back.

**Causes.** A stopping worker asks the store for a last grant of 5 s.

- Its state machine takes no events by then, so no grant reached a kept actor. That had 1.5 s from the signal.
- It asked once. While some groups have no quorum, the client doubts the live nodes too, and that request can go to a dead one. The stop then took 1.5 s and left any actor only the short lease.

**Fix.** Grants still reach the kept actors during the stop, under the same rules and only for the same lease. The worker asks again every 100 ms, for the same 1.5 s at most.

**Cost.** Up to 15 requests in place of one, when the store is slow or away.

**Test.** `TestAStoppingWorkerLeavesItsKeptActorsALongGrant` left the next worker no time without the fix, and 1.3 s with only its first half.
