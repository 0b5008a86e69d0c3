# `wait` gave up at a refused connection

**Found by** a tester of 13a1cdef. The controllers' address refused connections for 3 s, and a running `stet wait` failed at once, while an `exec` beside it went on.

**Cause.** The client takes refusals at a call's first attempt for a cluster that is not up, and each look of `Wait` was a new call.
So was each page of a followed feed, each listing of `events -f`, and the attachment of an `exec` after a move.

**Fix.** Each of those is one series of calls, which gives up so soon only before its first answer.

**Cost.** If the cluster has gone for good, they fail after 30 s, as other calls do.

**Test.** `TestAWaitGivesUpAtRefusedConnectionsOnlyBeforeItsFirstAnswer`.
