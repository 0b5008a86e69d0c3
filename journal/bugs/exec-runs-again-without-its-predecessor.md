# `exec` ran again on files that lacked an earlier command's work

**Found by** a tester of 13a1cdef. One `exec` returned 0, the next began, and the host died. The second was started again on a cut from before the first, answered from the old files, and returned 0.

**Cause.** The worker started an undone command again whatever else had been answered since the cut.

**Fix.** It does so only if [the cut holds all that had returned before](../starting-a-command-again.md). Otherwise the call fails and says why. The same holds for `RunCommand`, and for file calls that rename, remove or make a directory.

**Cost.** Calls that are not durable fail more often at a failover, among them the first steps of `stet cp`.

**Tests.** `TestAFailoverStartsACommandAgainOnlyOnAllThatHadReturnedBefore`, `TestWhenACommandMayStartAgain`.
