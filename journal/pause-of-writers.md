# The pause of an actor that writes files

**Problem.** It was [twice that of 3e6ac60](cost-of-the-fixes.md). We expected the second flush, which proves the instant. Timers in a cluster of twelve agents, at a load of 21, showed otherwise:

| Step, median | ms |
|---|---|
| The first flush | 0.25 |
| The mark | 0.26 |
| The second flush | 0.16 |
| A work item on each processor, in a quarter of the cuts | 2.5 |
| The search of 457 kernel threads, in the same cuts | 4.7 |

The last two are [the wait for late dirtying](bugs/known-1-direct-read.md). Any fork counts as a read there, and a typical agent runs a tool each second.

**Fix** (05c5f9e3). The search looks for a work item that the kernel queues only when writeback has cleaned a page under a direct read. On most machines that never happens.
A BPF program on the tracepoint `workqueue_queue_work` counts its queuings, and while the count is that of the last complete search there is nothing to look for.
This is not the probe that was rejected earlier, which would have had to see every kind of read: there is one place where work is queued. At its start the program must also count a work item that we queue on purpose.
On a host without the tracepoint or the kernel's addresses, every wait searches as before. What is left of the wait now runs beside the first flush.

| Median pause, ms, at a load of 36 to 39 | Before | After |
|---|---|---|
| Typical agents | 14.9 | 5.1 |
| Idle ones, which append to a file | 4.9 | 1.8 |
| Those that write nothing, as a measure of the noise | 2.9 | 1.7 |

Back to back at loads of 73 and 90, typical agents had 7.0 ms against 17.9. The later figures include the quicker read of [hot-cuts.md](hot-cuts.md). On [a quiet machine](quiet-actors-processor-time.md#the-result), agents of 1 GiB had 4.2 to 5.4 ms against 6.2 to 6.6. 3e6ac60 was not run again; it had 3.5 to 4.1 ms with agents of 128 MiB, whose scan is a millisecond shorter.

**What stays.** After a fork, the work item on each processor is still needed. A read of a host's file wakes its caller before the interrupt that ends it has queued anything.

| Only reasoned about | Why not |
|---|---|
| Wait before the pause, and in it only if the processes have changed since | A fork that has its pid and is not yet in the cgroup would be missed, and the processor time would stay |
| Read the work item from the kernel's memory | This kernel lists no addresses of data |
| Keep each kernel thread's file open | Hundreds of descriptors, and still a search in each pause |

**Tests.** `TestAWorkItemThatWasNotQueuedNeedsNoSearch`. `TestACutWaitsForPagesThatTheKernelHasYetToDirty` now begins with a settled count, so a queuing that went uncounted would fail it.

## Only after a direct read

The work item on each processor turned out to matter most on a busy host, where each must wait for its processor. An actor with a cold page cache reads the disk between any two cuts, so after a failover the files' part of each pause took 10 to 30 ms, on tmpfs.
Between machines, pauses of 50 to 60 ms in that step had been put down to the worker's disk. They also fit a work item that waits out the 40 ms for which a pause's real-time threads may hold a processor. That was not traced.

A second program now counts, at `block_bio_queue`, the reads whose pages are pinned, which are the direct ones. While that count is what it was when the actor last stood still, nothing is waited for.
We had rejected a probe that must see every kind of read. This one sees what the work item sees, a `bio`, at the one place that all pass. The fields come from the kernel's BTF, and a run that the kernel skips counts as a read.
Any program's direct read on the machine, or a kernel without the tracepoint, brings back the wait. We read that place in 6.18's source, and ran only ext4.

Two typical agents' pauses in the fifth second after a failover went from 5 to 11 ms to 2 to 4, in one run each at a load of 45. Their first two or three pauses are still 20 to 170 ms on four saturated cores, mostly in stopping and reading the threads.
`TestOnlyADirectReadMakesACutWaitForTheKernel` is the test, and the two tests of late dirtying now run with the count.

## Attempt to break it, by a model that had not written it

The count of direct reads was read, and not run on XFS or btrfs. A volume that a new worker attaches to has no stamp, and waits. A program that the kernel skips counts as a read. Actors have no asynchronous I/O.
The stamp did [outlast a spoilt attempt](bugs/a-sleeper-that-wakes-in-a-pause.md), which is fixed.
