# A drain named a loss that the follower undid

**Found** by a tester of 13a1cdef. A worker died in its drain, which said that an actor was rolled back to generation 1. The actor went on from generation 2, with the work that had been called lost. `inspect` briefly showed the same `last_loss`.

**Cause.** A claim records the loss with the last generation, and the commit of the follower's cut corrects that. Both calls read the head in between.

**Fix.** The scheduler says whether an actor's loss is undecided. A drain waits for that until its deadline, and for 5 s at least, and otherwise says that it is not known yet. `inspect` and `ls` leave such a loss out.

**Cost.** A drain that has lost an actor returns only once that actor's next worker has settled its head.

**Tests.** `TestADrainNamesTheGenerationThatAFollowerCommits`, `TestALossIsUndecidedUntilTheFollowersCutIsSettled` and `TestALossIsNotShownWhileAFollowersCutMayMakeUpForIt`.
