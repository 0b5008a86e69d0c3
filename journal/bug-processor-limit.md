# `ulimit -t` starts afresh after a restore

**Cause.** The kernel holds `RLIMIT_CPU` against a clock that no call can set.

**Fix.** The worker watches each restored process that has such a limit, adds its past, and sends `SIGXCPU` and `SIGKILL` as the kernel would have. A lower limit was rejected because children would inherit it. Moving the soft limit on with each warning was tried, and needs `CAP_SYS_RESOURCE`.

**Cost.** The signals come up to 50 ms late, and as from a user.

**Not done.** The watch ends when the worker restarts, or the process sets another limit, which it may have worked out from a clock that lacks the past. The limit then counts from the restore, until the next.

**Test.** `TestALimitOnProcessorTimeCountsTheTimeBeforeARestore`.
