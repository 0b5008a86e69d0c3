# A false alarm stopped a follower's copy

**Found by** reading, after a fleet's logs had shown two to seven false alarms in nine deaths, mostly of the worker that died next, and rebuilds that read from the store.

**Cause.** A standby that asks for a provisional cut holds the copy for a minute, and cancels its fetch. Nothing ended that hold when the alarm proved false.
A look that the hold had put off also counted as done. On a billed store the next came ten minutes later, and a fetch by an offer that had been cancelled was not repeated before the next commit.

**Fix.** The owner's next offer ends the hold. A look that is put off counts as failed, and a cancelled fetch goes on at the next look.

**Cost.** None. The alarm still costs the follower [its mirror](../takeover-upload.md#not-built).

**Test.** `TestACopyIsFetchedOnSoonAfterAFalseAlarm`.
