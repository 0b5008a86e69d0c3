# Busy workers lost their leases during overlapping rushes

**Open in part.** Three workers of 8 cores, each with many actors, were taken for dead while their pauses overlapped. Ordinary tasks waited up to a second there, and one worker logged nothing for 1.2 s.

**Two faults, by reading.** Rushes that followed each other closely had no breather. And a paused actor's boost went on through breathers, when it outweighed its own worker and the tasks that carry heartbeats.

**Fix.** All rushes share one allowance, of half the time, and a boost lasts only while the worker is real-time. The tests are `TestRushesLeaveHalfOfTheTimeHoweverTheyFollowEachOther` and `TestABoostLastsOnlyWhileTheProcessIsRealTime`.

To provoke it, a cluster had three cores. Eight actors each had three spinning threads and others that woke 10 to 50 times a second, and were checkpointed in a loop for 15 s.

| Waking threads in each | An ordinary task's longest wait, ms: before | After | Median pause: before | After | Leases lost: before | After |
|---|---|---|---|---|---|---|
| 150 | 65, 75 | 62, 112 | 11, 11 | 11, 10 | 0 of 2 | 0 of 2 |
| 500 | 792 | 100, 382 | 28 | 32, 28 | 1 of 1 | **1 of 2** |
| 900 | 2,970, 5,588 | 223, 1,170 | 53, 61 | 110, 74 | 2 of 2 | **2 of 2** |

Ordinary tasks wait less, and long pauses grow. **But the lease is still lost:** the whole worker stood still, for 8 s before the fix and for 19 s after it. The cause was not traced.
Our guess is that a real-time thread spins in Go's runtime for one that it outranks, and that is tied to its processor for the tracer's sake. We did not run this without rushes, or on more cores.

**Second reading** of the allowance, by a model that had not written it, and by reading only. No fault: a stale timer only steers again, and each boost is released once. Boosts now write to cgroup files under the process's one lock on rushes, so a slow write would hold up every pause and keep the worker real-time meanwhile.
