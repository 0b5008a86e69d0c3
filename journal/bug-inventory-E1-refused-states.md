# inventory E1: some ordinary states are refused

**Open.** An actor in such a state runs on unsaved and cannot be moved. The error names the state, and the manual [lists them](../docs/fidelity.md#refused-by-name). Each needs a capture and a restore of its own, and none of those below was attempted.

**Test.** `TestKnownSomeOrdinaryStatesAreNotSaved` shows an open `/proc/self/fdinfo/0`, a thread with its own descriptor table, and `strace --seccomp-bpf`.

## A traced process with a seccomp filter

**Cause.** The loop in which a borrowed thread waits, and the calls that lead it back to its stop, would have met its filter. And the stop that a filter asks for could not be made again.

**Fix.** The filters are read from the kernel and run on each such call first. The loop spins if `pause` is not allowed, a call that has begun becomes one that the filter bears, and an exit stop is made with `PTRACE_SYSEMU`. A filter's stop is made again by repeating the program's own call, which also hides the restart of a call that the debugger has let pass.

**Cost.** Such a generation needs format 4.

**Tests.** `TestATracedProcessWithASeccompFilterIsSaved` and `TestStraceWithASeccompFilterFollowsAShellThroughMoves`.

**Not done.** A thread with other credentials than its debugger cannot be borrowed, because the kernel would refuse to give it back. A stop at a fork, an exec or an exit, AMX, and families like `session02` were not tried.
