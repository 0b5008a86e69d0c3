# After a roll forward between two long logs, `logs -f` left out lines

**Found by** an independent tester of [the fix for record-4](record-4-logs-after-a-roll-forward.md).

**How it showed.** Two branches had each printed more than a log keeps. A follower of one lacked what the other had before the follower's place.

**Cause.** A cursor named only the marks that were in the log when its stream was opened, which could be none. And the oldest record of another branch was checked against the end of the reader's own only if the reader had passed no mark since.

**Fix.** A reader's first record counts as a mark, and a cursor keeps the marks that the log has dropped. Each mark also has the time of the record before it. So a cursor gives the times between which any record of the reader's past was written, by one worker's clock.

**Cost.** One more mark in most cursors, and ten bytes for each. A reader that was away while the whole log turned over begins anew. If the actor then goes back to before that, it gets the kept log again, after `rolled back:`.

**Limit.** Two workers' clocks that differ by more than the time between the branches can hide a parting that neither log keeps. Only a name for the branch in each page would rule that out, and the pages of 3e6ac60 have no room for one.

**Tests.** `TestAReaderThatHasHadNoMarkGetsTheOtherBranch` and `TestAReaderLacksNoLineThroughRandomRestores` fail without the fix. The second passed 20,000 seeds, and runs 600.

**Attempt to break it,** by an independent tester. It held. Two branches printed over 20 MB each. Followers of both releases began on one, and went through a move, a suspension, a failover, a rollback and a roll forward.
Neither lacked a kept line or got one twice, nor did two that followed through a rolling upgrade from 3e6ac60. Both tests passed 50 times.

## Times no longer decide after a rollback

The limit above is closed without a name in each page. Only a rollback can bring back another branch, and the head lists those by epoch. If one has come since the cursor's epoch, the reader's own record is gone, and the log keeps neither its beginning nor a mark that the reader has had,
then the reader gets all that is kept, after `rolled back:`.

**Cost.** After such a rollback a follower gets up to a whole log again, where equal clocks had spared it that. Failovers and moves are as before.

**Not chosen.** An epoch in each mark, as the study proposed: the marks have one already, and the case is that in which they have been dropped.

**Test.** `TestAReaderLacksNoLineThroughRollbacksOnSkewedClocks` gives each instance a clock up to 40 s off. Without the fix it lacks a line at seed 1194. No cluster with skewed clocks was run.
