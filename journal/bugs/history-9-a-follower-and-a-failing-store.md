# history-9: `logs -f` ended at the store's first failure

**Found by** an independent tester who checked a record of clients' calls against the promises.

**How it showed.** A follower that had run for over 10 s exited with 1 in an outage of 7 s, as its actor was suspended.

**Cause.** A read of the saved log passed on the store's bare error, with the code `unknown`. Other calls are repeated for 10 s, but counted from their start.

**Fix.** That error gets its code as in other calls. For a follower, the 10 s count from the store's first failure.

**Cost.** None.

**Test.** `TestAFollowerOutlastsABriefFailureOfTheStore` fails without the fix. Its first two forms did not: they failed fewer reads than one call tries by itself.

**Attempt to break it,** by an independent tester. It held. The first case passes, with each line once. In an outage of 26 s the follower ended, and blamed the store. The test passed 20 times.
