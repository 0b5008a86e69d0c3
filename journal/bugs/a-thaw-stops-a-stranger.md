# A thaw stops a stranger, and a move logs an ended lease

Suspected from reading the fix of [check-11](check-11-a-freeze-shortens-transfers.md), which brought both in, and shown by an independent tester of the engine. No release had them.

**How it showed.** A worker hung until its actor was fenced. A process of the actor that was in a long `write` was killed, and a process outside got its thread's id. At the thaw that one's `epoll_wait` failed with `EINTR`.
And each ordinary move wrote "froze an actor whose lease has ended" to `watchdog.log`.

**Cause.** The watchdog kept the ids of transferring threads from the freeze to the thaw, however long that took. A handover freezes its source by admitting it under no lease, which looked like any other freeze.

**Fix.** At the thaw the watchdog keeps only the ids that the cgroup still lists. It logs a handover as such, and not as a warning.

**Cost.** One more read of `cgroup.threads`. An id could still change hands between a listing and the hold that follows it, if the host goes through all its ids in that time.

**Test.** `TestAThawStopsNoThreadOutsideTheActor` and `TestTheLogTellsAHandoverFromAnEndedLease` fail without it.

**Attempt to break it,** by an independent tester: it held, and both first cases pass. An actor of 15 processes, 14 of them in long writes to pipes and sockets, went through ten fences. During four of them, 12 writers in all were killed.
No other write ended short, no data was wrong, and no `epoll_wait` failed. Nor did they in a suspension, moves, a failover, or a move from a worker of 3e6ac60 to an upgraded one.
The log had one warning for each ended lease, and one line without a warning for each handover. On a loaded machine the first test passed 426 times and the second 91 times. Each failed 5 of 5 times without the fix.
