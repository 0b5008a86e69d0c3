# known-9: processor time went back in Go programs

**Cause.** Only the C library's functions were replaced, and Go does not use them.

**Fix.** Since Go 1.19 the calls of its packages go through one function, which begins with four moves of 12 bytes: just room for a jump. The restore finds it by its code in the first MiB of text, so it needs no symbols.
The jump leads to a few instructions that pass `getrusage`, `times` and the processor-time clocks to the existing replacements. Every other call goes back to Go's own `SYSCALL`, so threads still block in Go's code.

**Cost.** About ten instructions for each call of a restored Go program. As with the C library, a signal handler that is running at the first restore must not have interrupted those moves.

**Test.** `TestProcessorTimeOfAGoProgramNeverGoesBack`, which also runs the profiler, failed without the fix. `go-processor-time.sh` passes. Only the Go release that builds Stet was tried.
