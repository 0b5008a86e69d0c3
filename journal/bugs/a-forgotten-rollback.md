# A head forgot a rollback, and its command ran again

**Found by** an independent tester of [the fix for clients-1](clients-1-rollback-runs-a-command-again.md).

**How it showed.** An actor was rolled back to one label several times, the last of them during a `RunCommand`. Its host died before the caller came back. The repetition ran the command again, and gave 0.

**Cause.** The worker looks for a rollback among the head's losses. Of those, the first to make room was one that went back to the same generation as the one before it, which was the last rollback.

**Fix.** The last rollback always stays, as the last failover does. A head keeps five losses, so that this takes no place from the others.

**Cost.** One more record in a head. A node of 3e6ac60 that records a loss can still drop the rollback.

**Test.** `TestTheLastUnaskedLossStays` now wants the last rollback too, in every order of eight losses, and fails without the fix.

**Attempt to break it,** by an independent tester. The case's six sequences pass. The test still wants all that it did, with the new bound of five, and passed 20 times.
