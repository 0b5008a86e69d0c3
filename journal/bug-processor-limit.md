# `ulimit -t` starts afresh after a restore

**Cause.** The kernel holds `RLIMIT_CPU` against a clock that no call can set.

**Fix.** The worker watches each restored process that has such a limit, adds its past, and sends `SIGXCPU` and `SIGKILL` as the kernel would have. A lower limit was rejected because children would inherit it. Moving the soft limit on with each warning was tried, and needs `CAP_SYS_RESOURCE`.

**Cost.** The signals come up to 50 ms late, and as from a user.

**Not done.** The watch ends when the worker restarts, or the process sets another limit, which it may have worked out from a clock that lacks the past. The limit then counts from that restore. A new worker knows a process's past, but not whether its limit is older than that, and a wrong guess kills it. `TestKnownProcessorLimitStartsAfresh` shows the restart.

**Test.** `TestALimitOnProcessorTimeCountsTheTimeBeforeARestore`.

**Attempt to break it.** A process that reads its clock by a system call, and after a restore gave its next task two seconds by that clock, was killed at its second restore: all of its past was held against the new limit. A generation now records the limit that each process had at its last restore. Older time counts only while that one stands. `TestALimitOnProcessorTimeCountsNoTimeThatItsProgramCouldNotSee` failed without it. A process that sets the very same limit again is taken to have kept it.

Python under `ulimit -t 3` was killed after 3 s in all, through 35 failovers.
