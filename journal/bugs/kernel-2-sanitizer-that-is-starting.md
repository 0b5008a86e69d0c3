# kernel-2: a restore ended a program whose ThreadSanitizer had yet to start

Found by an independent tester of the kernel's state.

**How it showed.** `FATAL: ThreadSanitizer: unexpected memory mapping`, at the first move of a loop that starts such a program.

**Cause.** The replacements of the clock functions went to the first free one of their [two places](core-2-interrupted-clock-reading.md). The sanitizer forbids the first, but reserves it only when it starts.

**Fix.** New ones go to the second, which the sanitizers leave to the program, and to the first only if that is taken. Those that a process has stay where they are.

**Test.** `TestARestoreLeavesRoomForASanitizerThatHasYetToStart` failed without it.

**Attempt to break it,** by an independent tester: it held. The first case went through 25 moves. Programs under the thread, address and leak sanitizers and Go's race detector went through 20, both running and starting.
So did static and fixed-address programs, one with an unlimited stack and one without random addresses. A process with replacements from 3e6ac60 or 6cb1b4d kept them in the first place, and its clocks never went back.
