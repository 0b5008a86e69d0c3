# core-9: a later seccomp filter killed a process that read its processor time

Found by an independent tester of the core.

**How it showed.** A restored process forked a child, which allowed itself only `clock_gettime`, called `clock`, and died of `SIGSYS`.

**Cause.** The replacements of the C library's functions asked for `getpid` or `gettid`, to find their entry. A restore passes over a process that has a filter, but one can come later.

**Fix.** The process's id lies in a page under `MADV_WIPEONFORK`. So its own clocks need no call, and a fork, which finds zero, adds nothing and asks nothing.
The new code lies in the second half of the page, and the first stays as an earlier release left it, for a thread may be there. Jumps to that half are pointed at the new one, except Go's.

**Cost.** One more page and mapping. A child that shares the memory, as between `vfork` and `exec`, reads its parent's earlier time as its own.

**Test.** `TestReadingProcessorTimeMakesNoOtherCall` failed without it.

**Left.** The restored process itself still calls `gettid` for a thread's own time (`TestKnownAThreadsTimeTakesAGettid`). The thread pointer would need no call, but the C library gives
an ended thread's to the next, which would then start with the other's time, and Go's threads keep their id nowhere that is documented.

**Attempt to break it,** by an independent tester. The first case passes. Forks of restored processes began their clocks at zero, and a wrong argument still set `errno`, in the programs of [core-2](core-2-interrupted-clock-reading.md). Nothing was found.

**Attempt at the rest.** A build read the thread's id from glibc's own record of it, behind the thread pointer, and the known test passed. But a thread that `clone` has made without a pointer of its own then began with its parent's 500 ms, where it is right today.
It would also need that offset for each C library, and leave Go as it is. A wrong reading in a program that has no filter is too high a price, so it was dropped.

## Three signs in place of `gettid`

Each sign alone had failed, and together they hold. The thread pointer finds an entry. The word behind it must still be the thread's id, or else glibc has given that memory to a later thread, which has no past. And the stack pointer must be in
the thread's own stack, which a thread from a bare `clone` is not. Only if that last sign fails, or the library is unknown, is the kernel asked. A pointer without an entry is a later thread's.

The move before each `gettid` became a call of the same size, so every instruction of the release before stays where a saved thread may be. A table that such a worker has written lacks the last entry, and the code then asks as before.

**What cannot be told apart.** A thread on a coroutine's stack and a bare clone of it have the same pointer and id behind it, and both are off the stack. They still call `gettid`. A restored thread that changes its own thread pointer looks like a later one, and loses its past.

**Tests.** `TestReadingProcessorTimeMakesNoOtherCall` now includes the known case. `TestEachThreadKeepsItsOwnProcessorTime` has the two cases that sank the earlier attempts.
