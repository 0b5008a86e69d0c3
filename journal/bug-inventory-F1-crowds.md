# inventory F1: long pauses for thousands of threads or sockets

**Open.** A pause stops each thread that is awake and reads each socket, so it grows with their number. No shortening was attempted here. Shared memory is under [cut-10](bug-cut-10-shared-memory-pause.md).

**Test.** `TestKnownACrowdIsPausedForLong` takes the shortest of three pauses. At a load of about 150 on 32 cores that was 196 ms for 2,000 threads that wake ten times a second, 307 ms for 1,000 processes that wake once a second, and 597 ms for 9,000 TCP sockets. The processes took over a minute, and were left out of the test.
