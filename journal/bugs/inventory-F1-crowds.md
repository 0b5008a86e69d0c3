# inventory F1: long pauses for thousands of threads or sockets

**Open.** A pause stops each thread that is awake and reads each socket, so it grows with their number. Shared memory is under [cut-10](cut-10-shared-memory-pause.md).

**Test.** `TestKnownACrowdIsPausedForLong` takes the shortest of three pauses. At a load of about 150 on 32 cores that was 196 ms for 2,000 threads that wake ten times a second, 307 ms for 1,000 processes that wake once a second, and 597 ms for 9,000 TCP sockets. The processes took over a minute, and were left out of the test.

**Tried,** for 2,000 threads that wake ten times a second, with the worker's priority, at a load of about 400. Six pauses for each number of tracers, in turn:

| Tracers | Shortest, ms | Median |
|---|---|---|
| 4, as now | 111 | 124 |
| 8 | 116 | 132 |
| 16 | 145 | 167 |

More only contend. With four, about 70 ms go to the stop, 15 to the capture and 35 to the release. The worker's profile has no peak in a pause that succeeds, so no small change is in sight: each thread must be scheduled to stop, and is read and let go singly. The three short attempts that such a cut begins with fail, and mending their threads' calls one at a time took a quarter of the worker's time in `tracee`. Sockets were not tried.
