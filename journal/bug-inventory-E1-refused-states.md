# inventory E1: some ordinary states are refused

**Open.** An actor in such a state runs on unsaved and cannot be moved. The error names the state, and the manual [lists them](../docs/fidelity.md#refused-by-name). Each needs a capture and a restore of its own. Only the one below was attempted.

**Test.** `TestKnownSomeOrdinaryStatesAreNotSaved` shows two. Neither is impossible, and neither was tried:

- A thread with its own descriptor table. Package `fds` knows tables only by process, and its restore makes its calls in each one's first thread. Such a thread would have to stand in as a process there, in a new field of the format.
- A thread with other credentials than its debugger. For the moment of the attach the debugger would have to take on its ids, and the thread be made dumpable, in every pause.

## A traced process with a seccomp filter

**Cause.** The loop in which a borrowed thread waits, and the calls that lead it back to its stop, would have met its filter. And the stop that a filter asks for could not be made again.

**Fix.** The filters are read from the kernel and run on each such call first. The loop spins if `pause` is not allowed, a call that has begun becomes one that the filter bears, and an exit stop is made with `PTRACE_SYSEMU`. A filter's stop is made again by repeating the program's own call, which also hides the restart of a call that the debugger has let pass.

**Cost.** Such a generation needs format 4.

**Tests.** `TestATracedProcessWithASeccompFilterIsSaved` and `TestStraceWithASeccompFilterFollowsAShellThroughMoves`.

**Not done.** A thread with other credentials than its debugger cannot be borrowed, because the kernel would refuse to give it back. A stop at a fork, an exec or an exit, AMX, and families like `session02` were not tried.

**Attempt to break it.** A Python program with threads in large writes, `MSG_WAITALL`, `epoll` and sleeps ran through 60 cuts and 6 failovers under plain `strace -f`, and under `--seccomp-bpf` with four choices of calls. No transfer was short, no wait ended early, and no trace showed a restart or a stray signal.
