# A busy disk ended leases

**How it showed.** Nine workers of two fleet runs lost their leases while they lived, most with the disk 100% busy and the cores idle. We guessed that the log was the cause.

**Cause.** Four locks in a chain, of which no single one looked wrong:

1. A follower that takes a cut unlinks the last cut's packs under its cache's lock. An unlink waits for the file's pages that are being written.
2. A report listed the cuts that the worker holds, and so took that lock, and the lock of all copies, which is held over a `mkdir`.
3. Reports are made under the worker's lock.
4. The loop that sends heartbeats took the worker's lock after each event.

So it needed a worker that is sent cuts. On S3 all are, which fits eight of the nine.

**Reproduction.** A worker followed six small actors on a loop device that stalled for 4 s of every 5, eight times. With `--as-s3`, abb1fb0d lost its lease and its own actor was failed over. The fix kept it. That is one run each.
Three tries on Stet's own store showed nothing, since those actors sent their follower no cut.

**Fix.** The loop only sends beats, and moves the deadline in the kernel. All else goes to a backlog, in order: the news of a lease, and renewals with the leader, which carry reports. If the backlog stands still, the worker renews through the store.

| Also on that path | Now |
|---|---|
| Warnings were written by the loop, to a log that may be on that disk | Each has a goroutine |
| Reports asked the copies | They read a snapshot, so no holder of the worker's lock waits for the disk |
| A thread that faults on the program's code cannot be preempted, and a garbage collection then stops all others | The program is locked in memory: 80 MB, shared by all of Stet's processes. This was reasoned, not seen |

| Option | Why not |
|---|---|
| Only move the unlink out of the lock | The next such lock would do the same. It was moved too, for takeovers' sake |
| An unbounded backlog | A worker that is deadlocked would hold its actors for ever. It now loses them after about half a minute |
| Heartbeats from a process of their own | Not built. It would also outlast a stopped Go runtime. But a hung worker would be noticed after 5 s and not 1.5, and two processes would write the deadlines |

**Left.** Go starts a child with `vfork`, and that thread cannot be preempted until the child has opened its program. Stet's own is in memory, but `mke2fs` may have to be read from the disk.

**Test.** `TestALeaseGoesOnWhileItsWorkersLockWaitsForTheDisk`.
