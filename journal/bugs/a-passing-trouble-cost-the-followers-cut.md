# A passing trouble cost a sound follower its cut

Found by a model in a soak test. A hot actor went back by 14 to 43 s although its follower lived and had a fresh cut: in 4 of 8 deaths during an outage of the store,
and in 6 of 8 where the follower stalled for 0.9 s as the owner's lease ended.

## Cause

[The salvage](followers-cut-lost.md) asked whether the cut's holder was well at one instant, and was sent once. Any other worker's claim then voided the cut.
The simulator's tests had a fault at each step of a salvage, but demanded only that the actor ran afterwards.

## The rule

While the head is the one that the cut builds on, it goes only to the cut's holder. That ends when the holder is gone, says that it has no cut, or has had 15 s.

| Why placement passed over the holder | Now |
|---|---|
| It is silent, or renews only through the store | Wait. If it is dead, its lease ends first |
| A new leader has no report of it | Wait |
| Its last renewal says that the store is away | Wait. That flag outlasts an outage by up to one check |
| Its disk has stalled | Wait, unless the stall has lasted 30 s, for which its own actors are expelled |
| The salvage failed or went unanswered, or the holder changed its lease meanwhile | Repeat it |
| The salvage was refused as stale | Repeat it twice. A lapse of the lease and a changed head get the same answer as a missing cut |
| The owner died or lost the controllers before it reported the cut | A hot actor's named follower is asked all the same |
| It is cordoned, leaving, too old, unfit, full or of another processor; its standby or start has failed; another worker has the standby; the actor is to rest | It commits without running the actor, as before |
| Its lease has ended | It is gone, and nothing waits |

The 15 s count only while the leader can read the head. A first design counted from the lease's end. An outage that began during the wait would then have used up the time, and the head would have gone elsewhere on the store's return.
A lease of 5 s, those 15 and an adoption's 30 leave 10 s of the minute for the restore.

| Rejected, by reasoning | Why |
|---|---|
| Send the salvage whatever the holder's state | A call to a dead worker takes longer than its lease, and the leader could not tell when to repeat it |
| Wait for as long as the lease lives | A worker without the store keeps its lease for ever |
| An outcome of its own for "no cut" | It would save about 0.2 s, and version 6 would need the repetitions anyway |

## Tests

`test/sim/holder_test.go` has seven troubles, each for four roles of the holder, and outages of 5 to 90 s. Each of them lost a cut before.
It also holds a lasting trouble to the minute, and a dead follower to its lease.

**Left.** A follower that stalls for longer than its lease counts as gone, though it may come back. A lost index takes the holder's name along.

## Attempt to break it

All of this was in the simulator, and none on a cluster.

| Fault | Result |
|---|---|
| An outage of 40 to 90 s that begins in the follower's claim, upload or swap | Lost the cut in each of the three steps. Fixed |
| The follower alone loses the store in those steps | The actor runs within the minute, before and after that fix |
| Eight outages of 1 to 12 s, up to 2 s apart | 4 of 40 seeds lose the cut even after that fix. The cause was not traced. Known issue |
| A stall beyond the lease, and a lost index | Both lose the cut. Known issues: the leader would have to wait for a worker that may be dead, or ask every worker |

After a failed step, an adoption now reads the head until the store answers. If a read has failed, the deadline moves by the time since that step began, and the step is repeated.
A follower cannot tell whether it alone lacks the store. The leader can, and evicts the adoption once `cutWait` has run out. Before, it evicted at once, which would cost the cut of a follower that is the last to find the store again.

A failed upload was still final if the next read of the head succeeded. It is now repeated three times within the deadline, and the store that flaps
loses the cut in 6 of 200 seeds, where it lost 32. In the two that were traced, the holder gives up its instance and then has its lease closed. Why was not found.
