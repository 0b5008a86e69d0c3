# An actor stayed frozen if only its worker lost the store in a last commit

**How it showed.** A move never returned. Nor did the rollback of a program that had exited there, nor a checkpoint.

**Cause.** The last commit has no limit, every order queues behind it, and a call in flight had no reason and so no deadline.

**Fix.** After 5 s the worker reports the instance as stuck, with the uploaded cut and its target. If the worker also lacks the store, the leader makes the same swap, which loses nothing, and then evicts the instance. An exit counts as stuck only once a ForceStop waits for it, and is evicted unsaved. Calls that wait on a worker without the store now have a reason, and end after 75 s.

**Cost.** Such a move may lose its connections, and does not say so. A worker of 3e6ac60 reports nothing, and stays stuck.

**Test.** `TestAMoveEndsAlthoughItsSourceLosesTheStore` fails on 3e6ac60. The simulator's `TestAWorkerLosesTheStoreInALastCommit` and `TestAnotherCanFinishAHandover` cover the rest. Both cases pass. No test waits out the checkpoint's 75 s.

**Tried.** The first test passed on 3e6ac60, because the fake partition let commits through. It no longer does.
