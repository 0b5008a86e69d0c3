# operator-6: with part of the store out, a change of lease froze actors

**Found by** an independent tester of the operator's tools.

**How it showed.** With two of five store nodes down, a worker's planned restart froze the actors whose heads had no quorum. Some were rolled back when the store returned.

**Cause.** The worker's lease record had a quorum, so it opened a new lease, which ends the old. An actor ran under the new one only once its head had been swapped. Any change of lease did that, also after a seal.

**Fix.** The worker *keeps* such an instance (`node/life/keep.go`). It names it in every renewal, and the leader gives away or frees no actor that an unended lease keeps. Each grant then extends that one actor's deadline in the fence.
After a second without its head it is reported as running, and served. Why no second instance can run:

| Danger | Guard |
|---|---|
| The actor was given away before the leader heard | A grant counts only if it arrives before the actor's deadline, or within a grant of the last that counted under the same lease. An instance that is fenced for a handover has no deadline. |
| The next leader has not heard | It waits a whole grant for the replaced lease that the head names. So only the leader's grants count, and never the store's. |
| A recovery makes that lease look sealed, which has a shorter wait | The shorter wait now needs a lease that this leader has seen listed. |
| The keeping lease ends | The deadline never passes that lease's. |
| The leader is of 3e6ac60 | It does not set `keeps` in its answer, so its grants do not count. |

**Cost.** Two optional fields of the protocol. A worker that keeps any actor sends its report with each renewal. If a leader dies just after it has sealed a lease, the next waits 5 s and not 1.5 s.

**Limits.** A kept actor is not saved, moved or suspended until its head is back. It freezes as before if the controllers are away for 5 s too, or if the worker is back only after the old lease's deadline.

**Tests.** `TestAChangeOfLeaseStopsNoActorWhoseHeadIsAway` in `test/sim` and `TestARestartWithoutTheHeadsKeepsItsActorsRunning` in `test/clustertest` fail if no grant counts.
`TestAKeptActorNeverRunsTwice` passed 1,500 seeds, and catches two planted bugs. The tester's script passes.

**What failed.** The first version freed a removed actor while it was kept; the simulator found that at seed 62. Two other ways were dropped on paper.
To stay under the old lease until all heads answer would leave the worker's other actors unsaved, and does nothing for a sealed lease.
To prolong the old lease as a whole would hold up the actors that it names and no longer runs.

**A slow restart** is not mended by that. A swap that is slow on a saturated host no longer freezes anything, but the next process must still have found its actors and renewed within the last grant of 5 s.
Until then nobody can tell it from a dead host, so a longer grant would lengthen that failover by as much. So [a planned restart is announced](a-slow-restart-loses-work.md).

**Attempt to break it,** by an independent tester, on five store nodes in network namespaces. Six actors each sent a numbered datagram every 50 ms, under checkpoints and durable replies.
In each of 20 rounds two store nodes died and a worker was restarted. Then that worker was cut off from the controllers or the store, paused, killed or stopped again, or the leader was killed or paused.
Six rounds began on 3e6ac60, with its store nodes and one of its controllers throughout. No actor was heard from two workers, and none of 2,964 acknowledged states was lost. Under the old leader the actors froze, as before.
A kept actor answered `exec` and the gateway, and held its durable replies. `checkpoint`, `move` and `suspend` waited. [A second restart froze it](a-restart-freezes-kept-actors.md).
