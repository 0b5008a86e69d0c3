# `exec` ran a cancelled job again

**Found by** a tester of 13a1cdef. An `exec` had joined a silent session by its arguments. It attached again late, after a move and `command rm`, and started the job a second time.

**Cause.** The worker took any later epoch for a failover, and remembered only the request of whoever had started the job.

**Fix.** It needs a recorded loss, and [a restored cut that never had the command](../starting-a-command-again.md). A loss alone would not do: a job that outlived a failover and was then removed would still run again. The worker decides, so older clients are covered.

**Cost.** None beyond that of the tally.

**Test.** `TestARemovedCommandDoesNotRunAgainAfterAMoveOrAFailover`.
