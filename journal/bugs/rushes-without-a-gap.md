# Busy workers lost their leases during overlapping rushes

Three workers of 8 cores, each with many actors, were taken for dead while their pauses overlapped. Ordinary tasks waited up to a second there, and one worker logged nothing for 1.2 s.

**Two faults, by reading.** Rushes that followed each other closely had no breather. And a paused actor's boost went on through breathers, when it outweighed its own worker and the tasks that carry heartbeats.

**Fix.** All rushes share one allowance, of half the time, and a boost lasts only while the worker is real-time. The tests are `TestRushesLeaveHalfOfTheTimeHoweverTheyFollowEachOther` and `TestABoostLastsOnlyWhileTheProcessIsRealTime`.

To provoke it, a cluster had three cores. Eight actors each had three spinning threads and others that woke 10 to 50 times a second, and were checkpointed in a loop for 15 s.

| Waking threads in each | An ordinary task's longest wait, ms: before | After | Median pause: before | After | Leases lost: before | After |
|---|---|---|---|---|---|---|
| 150 | 65, 75 | 62, 112 | 11, 11 | 11, 10 | 0 of 2 | 0 of 2 |
| 500 | 792 | 100, 382 | 28 | 32, 28 | 1 of 1 | **1 of 2** |
| 900 | 2,970, 5,588 | 223, 1,170 | 53, 61 | 110, 74 | 2 of 2 | **2 of 2** |

Ordinary tasks wait less, and long pauses grow. **But the lease was still lost:** the whole worker stood still, for 8 s before the fix and for 19 s after it.

## The standstill

| Build | Cores | Rushes | Runs that lost the lease, with 500 to 900 threads in each actor |
|---|---|---|---|
| abb1fb0d, and this one | 3 | No | 0 of 4 |
| Those between | 3 | Yes | 6 of 11 |
| d18bb8b5 | 4 | Yes | 0 of 2 |
| This one, and the one just before | 4 | Yes | **2 of 5**, for 13 and 17 s |

So hosts with under four processors have no rush again. The runs are too few to say whether d18bb8b5 is free of it, and the machine's load was 100 to 500. No run had more cores.

The three builds then ran side by side, each on four cores of a calmer machine, with 700 threads in each actor. This one lost the lease in 0 of 6 runs, abb1fb0d in 1, and d18bb8b5 in 0.
So it was older than these changes, and rare. An attempt just before, with six clusters, used up the machine's process ids. Leases were lost in 5, 3 and 2 of 8 runs there, in the same order, but forks and new threads were failing too.

The process logged nothing and renewed nothing, while an ordinary task beside it ran. One look, at a silence of a second, found no real-time thread, and one runnable thread that was tied to its processor for the tracer's sake.
We guessed at a raw system call in the switch of priorities, and took that out; the next run stood still too. We then guessed at a raw `send` to the tracer that blocks. That was wrong too.

**Cause.** One standstill lasted for five minutes, so we could look. The worker's threads were real-time and runnable, and four threads of `stet-tracer` held the four processors.
They were the garbage collector's, spinning in `runtime.suspendG` until a goroutine had stopped. Its thread had the real-time priority 1, and theirs was 2, so `sched_yield` gave it nothing.
They had inherited that from Go's monitor, which starts threads, and which [an earlier fix](a-rush-that-cannot-end.md) had put above the rest. So d18bb8b5 is free of it.
One spinning thread is enough if the other is tied to its processor, as a tracer's is. Lowering them with `chrt` woke the worker at once.

The worker had the same fault twice: in the monitor's threads, and in the thread that ends a rush, which allocated and so could be made to help the collector.

**Fix** (15aed6ec). The tracer's threads are all equals. In the worker, what the monitor starts is ordinary (`SCHED_FLAG_RESET_ON_FORK`) until the next switch, and a switch allocates nothing.

A small program with six threads that are tied to processors and allocate ran for 4 s on four cores, five times for each cell. The figure is the longest sleep of 5 ms, in ms.

| | Before | After |
|---|---|---|
| Real-time for good, as the tracer | Hung in all five | 22, 9, 23, 96, 11 |
| Rushes of 5 ms, as the worker | 176, 147, hung, 948, 1,045 | 305, 208, 128, 219, 216 |
| The cluster above, with one worker and 700 threads in each actor: runs of six in turn that stood still or lost the lease | 2, and one more renewed late | 0 |

**Left.** A real-time collector can still spin on an ordinary thread until the spurt ends. Hosts with under four processors still have no rush, as we did not measure them again.

**Tests.** `TestNoThreadInheritsARankAboveARush` and `TestThreadsAreSwitchedWithoutHelpingTheGarbageCollector` check the two rules. A test of the hang itself would stall its neighbours.
A second reader found no fault.
