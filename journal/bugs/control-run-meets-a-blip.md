# `run` failed if its worker had just missed a heartbeat

**How it showed.** On a starved machine, tests failed with "w1 does not answer: choose another node". A restart of that worker, or of the only one, did the same.

**Cause.** The call looked for room for 1 s, and the actor was then given up after six failed placements, which take about 3 s.

**Fix.** Both wait up to 10 s for a worker that may be restarting, by the rule that a move has.

**Cost.** A `run` on a worker that has just died takes 10 s to fail.

**Tests.** `TestARunOutlastsItsWorkersRestart` and the simulator's `TestANewActorWaitsForItsWorkerButNotForEver` failed before.

**Attempt to break it.** By reading, someone who did not write it found that both waits end: the call's is counted from its start, and the actor's once in a term. A halt, a removal and a refusal by quota do not wait.
A `run` on a full cluster takes 10 s to fail, not 1 s, while any worker is silent.
