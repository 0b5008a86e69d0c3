# Restores waited behind the machine's lock on device numbers

**Showed** in two runs of [the checker](../promise-check.md#why-the-limits-of-time-were-passed) on a saturated machine: actors were silent for 104 and 79 s. The suite of `internal/engine/fds` had the lock for 36 s on end.

**Cause.** I timed every hold in that suite, twelve tests at once on four cores of a calm machine.

| Under the lock | Holds | Seconds | Longest, ms |
|---|---|---|---|
| All shared holds | 3,537 | 3.4 | 22 |
| A start's overlays, alone | 591 | 1.0 | 14 |
| A sandbox's end, alone | 591 | 11.1 | 813 |
| Of that, waiting for the process's own fork lock | | 3.9 | 804 |
| Of that, the kernel's grace periods | | 5.1 | 71 |
| Of that, plugging, and waiting for children that still had the descriptors | | 2.0 | 73 |

I had suspected the starts, as [the wave's entry](../wave-of-rebuilds.md) did. They are serial for only 1.7 ms each. The ends were the queue.
An end waited for the fork lock with the machine's lock in hand, a fork waits for every cut under way, and a cut waits for an actor's threads. So one starved actor held up every start on the machine.
And a waiter's patience began anew with each holder, so its wait had no bound.

**Fix.**

- The files that keep overlays alive wait in a socket's queue, where no child gets a copy. An end needs no fork lock, and none of 591 met a late user. One that does waits outside the lock.
- A process's ends share one hold and its grace periods. For up to 250 ms they take the lock only if nobody wants it.
- A waiter passes a gate after 4 s, whoever holds it. Those who pass still keep apart by the second gate.

In the same suite at four times the load, the longest hold was then 104 ms, and the longest wait 100.

| Rejected, by reasoning | Why |
|---|---|
| Mount under no lock, and redo a mount that got a number of the pool | An overlay takes a further number for each layer, which nothing shows |
| End overlays under no lock | The number comes free after a grace period, at an instant that we do not choose. With mounts under way for a tenth of the time, many local moves would lose one |

**Left.** The grace periods stay under the lock, 14 ms at the median. The checker's two seeds were not run again at their load.

**Tests.** `TestCloseWaitsForNoFork` and `TestNoSignsOfLifeKeepAWaiterForLong`.
