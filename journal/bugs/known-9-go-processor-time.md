# known-9: processor time went back in Go programs

**Cause.** Only the C library's functions were replaced, and Go does not use them.

**Fix.** Since Go 1.19 the calls of its packages go through one function, which begins with four moves of 12 bytes: just room for a jump. The restore finds it by its code in the first MiB of text, so it needs no symbols.
The jump leads to a few instructions that pass `getrusage`, `times` and the processor-time clocks to the existing replacements. Every other call goes back to Go's own `SYSCALL`, so threads still block in Go's code.

**Cost.** About ten instructions for each call of a restored Go program. As with the C library, a signal handler that is running at the first restore must not have interrupted those moves.

**Test.** `TestProcessorTimeOfAGoProgramNeverGoesBack`, which also runs the profiler, failed without the fix. `go-processor-time.sh` passes. Only the Go release that builds Stet was tried.

**Attempt to break it.** A second look ran a Go program under its profiler, signals, collections and execs through eight to ten restores each: stripped, position-independent, unoptimized, with cgo, static with cgo, with the race detector, and from Go 1.21.
None crashed, and Go's own readings never went back. It found three faults.
- In the static build with cgo, C's `clock` went back, because a program with Go in it was taken to have no C library. One with thread-local storage is now searched for it.
- A signal handler that had interrupted the moves returned into the middle of the jump, and crashed. The restore now reads the signal stacks that are in use, and then leaves the jump to the next restore. Go's clocks start afresh that once.
- A child that shares the memory, as Go's does before an exec, was not moved out of those bytes. It is now, also for the C library's functions.

`testdata/state/go_interrupted.c` steps to each of those places, and crashed without the change. `TestProcessorTimeNeverGoesBack` has a case for the first, which failed too.
