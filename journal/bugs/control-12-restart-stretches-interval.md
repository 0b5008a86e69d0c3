# control-12: a restart lets the age pass `--interval`

**Showed** as ages of up to twice the interval after a worker's restart.

**Cause.** The scheduler counted from the instance's join.

**Fix.** An instance joins with the time that it has run since its last cut, or since its start if that was later.

**Cost.** After a restart the first, full checkpoints of overdue actors are all due at once. The scheduler's limits still pace them.

**Test.** `TestTheIntervalCountsFromBeforeAWorkersRestart`.

**Attempt to break it.** A second look read the change and ran the case again, which passes.
