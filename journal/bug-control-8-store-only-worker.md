# Nothing got an actor off a worker that reached only the store

**How it showed.** `drain --force` failed, and the actor stayed `unreachable`.

**Cause.** Such a worker takes no command, and its lease never ends. Revoked, it takes a new one and keeps its actors.

**Fix.** After 10 s of silence the leader writes a `recall` into the head and revokes the lease. The worker finds it in the swap that moves the head to its next lease, and stops the actor as if told to: saved if it can be. That serves a forced drain, a suspension, a rollback, a `down`, and published actors that no gateway reaches. A recall lapses after a minute, so that a forgotten one stops nothing a week later.

**Cost.** The worker changes its lease, at most every 10 s for each wish. One of 3e6ac60 ignores the recall. So does one whose clock is a minute ahead of the leader's. A plain drain or move still waits for the worker.

**Test.** The simulator's `TestAnActorLeavesAWorkerThatReachesOnlyTheStore`. It fails when the worker ignores the recall. The case passes.

**Tried.** Raising the head's epoch would work with older workers too, but loses the work that this saves.
