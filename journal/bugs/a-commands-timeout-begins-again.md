# A command's timeout begins again after a move

**Found** by a model as tester. E2B's caller was told of the timeout, the command ran on, and the retry paid beside it. A worker's restart did the same.

**Cause.** Each instance and each worker's process counted the whole timeout anew.

**Fix.** The command's record has its deadline by the actor's monotonic clock. That stands still in a pause, as a sandbox's does at E2B, and no worker's wall clock can bring it forward.

**Left.** The kill is late by the blackout of each move.

**Test.** `TestATimeoutGoesOnByTheActorsClock`.
