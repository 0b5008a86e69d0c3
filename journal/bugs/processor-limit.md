# `ulimit -t` starts afresh after a restore

**Cause.** The kernel holds `RLIMIT_CPU` against a clock that no call can set.

**Fix.** The worker watches each restored process that has such a limit, adds its past, and sends `SIGXCPU` and `SIGKILL` as the kernel would have. A lower limit was rejected because children would inherit it. Moving the soft limit on with each warning was tried, and needs `CAP_SYS_RESOURCE`.

**Cost.** The signals come up to 50 ms late, and as from a user.

**A worker's restart** ended the watch, and the next generation forgot the past. The restore now leaves its watches in a note beside the sandbox's state, by the host's pid and start time, and a new worker takes them up. A process beyond its soft limit may get one more warning then. `TestALimitOnProcessorTimeOutlastsTheWorker` failed without it.

**Not done.** The watch ends when the process sets another limit, which it may have worked out from a clock that lacks the past. Nothing tells which, and a wrong guess kills it. The limit then counts from that restore. `TestKnownProcessorLimitStartsAfresh` shows that.

**Test.** `TestALimitOnProcessorTimeCountsTheTimeBeforeARestore`.

**Attempt to break it.** A process that reads its clock by a system call, and after a restore gave its next task two seconds by that clock, was killed at its second restore: all of its past was held against the new limit. A generation now records the limit that each process had at its last restore. Older time counts only while that one stands. `TestALimitOnProcessorTimeCountsNoTimeThatItsProgramCouldNotSee` failed without it. A process that sets the very same limit again is taken to have kept it.

Python under `ulimit -t 3` was killed after 3 s in all, through 35 failovers.

**A second attempt,** by reading and by two moves with a restart after each, found no way to an early `SIGKILL` but that one. A process that raises only its soft limit, to within 2 s of its own clock, is taken for one that the kernel has warned. After the next restore its warning can come early by its past, which is under 2 s unless it had passed the old limit.

**A third attempt,** on the note and by reading alone, found nothing. It is replaced in one step and goes with its sandbox, and a watch ends if its pid has another start time. A worker of 3e6ac60 leaves no note, so the limit of a process that it restored counts from that restore, as it did.

**Why a new limit cannot count the past.** Two programs can make the very same `setrlimit` call after a restore. One means 2 s in all, and the other 2 s from a clock that it read by a system call, which starts afresh. The state that a worker can see is the same for both, and the first wants a kill where the second must have none.
Only a kernel clock that can be set would make them agree, and there is none. So the limit errs on the side of the process's life.

**Defined.** A second look considered counting the past wherever the process's C library has been diverted. The process of `later_limit` is such a one, and reads its clock by a system call all the same, which leaves no trace. So the proof stands.
The known test became `TestANewLimitOnProcessorTimeCountsFromTheLastRestore`, and the manual has the rule.

## The same limit, set again

**Found by** a model as tester. A worker gave each job 3 s beyond its clock, which it read by a system call. After a move that gave the very limit that it had, so its past still counted, and `SIGXCPU` ended it early.

| Option | Outcome |
|---|---|
| A hardware watchpoint that counts the kernel's writes to the limit | Built. The test machine refuses one on the kernel's memory (`EPERM`), so it was dropped |
| Divert the C library's `setrlimit` | Reasoned only. The processes whose clocks start afresh are just those that cannot be diverted |
| Have the call wait at the turnstile, in an actor that is restored with a soft limit below its hard one | Built in 3cf22143, and undone |

The last one fixed the case. But a signal ends that wait with `EINTR`: in another model's test, a Python job runner with a handler for `SIGCHLD` got that from 25 of 1,000 calls. A call that the kernel then refused also ended the watch.
That hits an ordinary program, where the early signal takes a clock that starts afresh and the very same limit.

## Never early

| Option | Outcome |
|---|---|
| Remove the watch | No limit would be early, but `ulimit -t` would start afresh at every restore again |
| **Watch only the hard limit** | Built |

No process can raise its hard limit, so no job runner can renew that one, and on a host that never stopped the process would have died by then too. The soft limit is left to the kernel, and counts from the last restore. The worker sends no `SIGXCPU` any more, which removed the rule that told the kernel's own moves of the soft limit from a program's.

**Cost.** A warning from a soft limit comes late by the time before the restore, and perhaps not before the hard limit. `processor_limit` therefore no longer expects one.

**Test.** The story `same_limit` of `TestALimitOnProcessorTimeCountsNoTimeThatItsProgramCouldNotSee`.

**Open:** `TestKnownANewLimitOnProcessorTimeComesLate`.
