# After a worker's restart, an undone command was not started again

**Found by** a tester of 8923e9d7. A worker restarted while its actor kept no command. After a checkpoint, one `exec` and the host's death, that call failed as if earlier commands had been lost.

**Cause.** The new worker draws a random count for [the tally](../starting-a-command-again.md), but a cut saved the tally only once it had a start time. The restored count was 0.

**Fix.** A cut saves any tally that has a count or a start time.

**Cost.** One page, nearly all zeros, in the first cut after a worker's restart. If no cut follows the restart, the call is still refused, as the new worker cannot know what the last cut lacks.

**Test.** `TestTheCountOfARestartedWorkerIsSavedBeforeItsFirstCommand`.
