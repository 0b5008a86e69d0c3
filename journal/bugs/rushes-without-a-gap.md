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

Ordinary tasks wait less, and long pauses grow. **But the lease is still lost:** the whole worker stood still, for 8 s before the fix and for 19 s after it.

## The standstill, which is open

| Build | Cores | Rushes | Runs that lost the lease, with 500 to 900 threads in each actor |
|---|---|---|---|
| abb1fb0d, and this one | 3 | No | 0 of 4 |
| Those between | 3 | Yes | 6 of 11 |
| d18bb8b5 | 4 | Yes | 0 of 2 |
| This one, and the one just before | 4 | Yes | **2 of 5**, for 13 and 17 s |

So hosts with under four processors have no rush again. The runs are too few to say whether d18bb8b5 is free of it, and the machine's load was 100 to 500. No run had more cores.

The three builds then ran side by side, each on four cores of a calmer machine, with 700 threads in each actor. This one lost the lease in 0 of 6 runs, abb1fb0d in 1, and d18bb8b5 in 0.
So it is older than these changes, and rare. An attempt just before, with six clusters, used up the machine's process ids. Leases were lost in 5, 3 and 2 of 8 runs there, in the same order, but forks and new threads were failing too.

The process logs nothing and renews nothing, while an ordinary task beside it runs. One look, at a silence of a second, found no real-time thread, and one runnable thread that was tied to its processor for the tracer's sake.
We guessed at a raw system call in the switch of priorities, and took that out; the next run stood still too. Two guesses are left: Go stops the world for a tied thread that is starved, or for a raw `send` to the tracer that blocks.
There is no test, as it shows only by chance.
