# `key status` let an old key go that was still needed

**Found by** two testers of 13a1cdef.

| How it showed | Cause | Fix |
|---|---|---|
| A store node stalled during a change of key. Some tenants' first secrets stayed under the old key, and deleting that locked them | A write is encrypted once and retried for seconds, so it landed after the pass had listed the records. The pass also took a lost swap for a write under the new key | The pass first waits for the writes of records and images that are under way, and reads a record again after a lost swap |
| A head from before the change was put back. The leader found it, and was restarted. The next one said "for every actor" | The finding was shown at once and stored up to 200 ms later | A leader that holds an earlier key vouches only for a pass of its own. The first `key status` of a term starts one, and waits a moment for it |

The second had been fixed once by storing the finding sooner, which left this race. Storing it before it is shown would still miss a head that no leader has read.

**Rejected.** A pass at every election: earlier keys stay in the file for good, so each election would read every head.

**Cost.** After an election, the first `key status` reads every head and record, and on a large fleet says "being brought under it" meanwhile. The pass no longer rewrites records that are under the key already.

**Left.** A write that failed for its caller, and lands after that pass, is found only by the next leader's.

**Tests.** `TestAChangeOfKeyWaitsForARecordThatIsBeingWritten`, `TestAChangeOfKeyTakesInAnEarlierLeadersLateWrite` and `TestANewLeaderChecksTheHeadsBeforeItLetsAnEarlierKeyGo`.
