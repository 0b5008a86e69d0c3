# An actor stayed frozen if only its worker lost the store in a last commit

**How it showed.** A move never returned. Nor did the rollback of a program that had exited there, nor a checkpoint.

**Cause.** The last commit has no limit, every order queues behind it, and a call in flight had no reason and so no deadline.

**Fix.** After 5 s the worker reports the instance as stuck, with the uploaded cut and its target. If the worker also lacks the store, the leader makes the same swap, which loses nothing, and then evicts the instance. An exit counts as stuck only once a ForceStop waits for it, and is evicted unsaved. Calls that wait on a worker without the store now have a reason, and end after 75 s.

**Cost.** A worker of 3e6ac60 reports nothing, and stays stuck.

**Test.** `TestAMoveEndsAlthoughItsSourceLosesTheStore` fails on 3e6ac60. The simulator's `TestAWorkerLosesTheStoreInALastCommit` and `TestAnotherCanFinishAHandover` cover the rest. Both cases pass. No test waits out the checkpoint's 75 s.

**Tried.** The first test passed on 3e6ac60, because the fake partition let commits through. It no longer does.

**Attempt to break it.** A second look cut a source off in the last commit of an actor with open connections. The move reported success, and the far end of its outbound connection heard nothing for three minutes, not even a reset: the eviction ended the instance as if the move had failed. The eviction now says that the cut is committed, and the worker ends the handover as any other. `TestConnectionsSurviveAMoveThatTheLeaderHasToFinish` in `test/e2e` failed before that. It aims at a short moment, and a try that misses it passes. The simulator's `TestASourceRestartsWhileTheLeaderFinishesItsMove` races the leader's swap with a restart of the source, and found nothing. Both cases pass.

**An exit behind a checkpoint.** The case `exit-stuck-without-store` still failed now and then: the rollback ended after its 75 s, and the actor stayed `running`. If a checkpoint is waiting for the store when the program exits,
the exit waits for it in its `Fence` step, and only the `Exit` step counted as stuck. The 5 s now run from the exit itself. `TestAnExitBehindAStuckCheckpointIsRolledBack`, in the simulator and in `test/e2e`, forces that order.

**A wish that was withdrawn.** Someone who did not write that fix found that a worker remembers a ForceStop for good. After a `down` and `up`, or a forced drain and an uncordon, during an outage of the store, the leader evicted the exit
as soon as others had the store back, and the program ran again from its last generation. The leader now evicts an exit only while it still wishes to. The simulator's `TestAWithdrawnWishCostsAStuckExitNothing` failed before.

A further reader followed a withdrawn wish through a change of leader, a later `rm`, rollback or suspension, and a wait for pages. None evicts an exit that an actor without the earlier wish would have kept.
