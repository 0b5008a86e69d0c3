# Nothing got an actor off a worker that reached only the store

**How it showed.** `drain --force` failed, and the actor stayed `unreachable`.

**Cause.** Such a worker takes no command, and its lease never ends. Revoked, it takes a new one and keeps its actors.

**Fix.** After 10 s of silence the leader writes a `recall` into the head and revokes the lease. The worker finds it in the swap that moves the head to its next lease, and stops the actor as if told to: saved if it can be. That serves a forced drain, a suspension, a rollback, a `down`, and published actors that no gateway reaches. The first recall lapses after a minute, so that a forgotten one stops nothing a week later.

**Cost.** The worker changes its lease, at most every 10 s for each wish. One of 3e6ac60 ignores the recall. A plain drain or move still waits for the worker.

**Test.** The simulator's `TestAnActorLeavesAWorkerThatReachesOnlyTheStore`. It fails when the worker ignores the recall. The case passes.

**Tried.** Raising the head's epoch would work with older workers too, but loses the work that this saves.

**Attempt to break it.** A second look found two ways in which the wish was never granted, both in the simulator. The leader changed the worker's lease every 20 s, which calls off a save, so one that takes longer never ended. And a worker whose clock was over a minute ahead ignored every recall. Each repetition is now given twice the time and stands four times as long, up to five times; a forced one does not wait for a milder one. `TestARecallOutlastsASlowSaveAndAWrongClock` failed in both ways before that. Safety does not rest on the clock. The case passes.

**A recall that is no longer wanted** stood until it lapsed, after many repetitions for 17 hours: a suspension kept failing and was withdrawn, and an hour later a restart of the worker stopped the actor.
The index now notes the epoch before the first recall is written, and whichever leader finds the wish gone takes the recall out of the head. That costs two writes to etcd. `TestAWithdrawnSuspensionStopsNothingLater` failed before.
A worker that has already read the recall still stops the actor, saved. If the index is lost, or a controller of 3e6ac60 rewrites the record, the recall lapses as before.

Someone who did not write that read the orders in which a late recall, its withdrawal and a new leader can meet, and found none that leaves the recall. The same kind of fault was in [a stuck exit](control-3-stuck-last-commit.md).
