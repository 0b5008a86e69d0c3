# An idle tracer rewrote a thread's stop beside a capture

**Showed as** one report of the race detector in `TestProcesses` of `engine/nest`, which no suite runs under it. No wrong restore was seen.

**Cause.** A tracer that is idle in a pause polls its threads, and noted each one's stop again: first `SIGTRAP`, and then none. A capture that read the field in between would take the thread for stopped by job control, and not save the rest of its interrupted transfer.

**Fix.** The field is written only when the stop has changed.

**Test.** None can force that order. `CGO_ENABLED=1 go test -race ./internal/engine/nest` showed it.
