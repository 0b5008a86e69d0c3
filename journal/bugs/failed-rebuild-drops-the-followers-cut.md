# A failed rebuild dropped the follower's cut

**Found by** a model as tester. A hot actor's host died, and its follower's early rebuild failed once on a passing fault of the disk. The actor went back to its last generation.

**Cause.** An instance that ended with an error removed its warm copy, which had the only copy of that cut.

**Fix.** An instance that has never run leaves a copy with a provisional cut alone. That expires once the head has gone past it.

The removal had also kept a cut that cannot be restored from being committed, by chance and at the price of going back to an older generation unasked. The owner now [tries](trial-restore.md) such a cut before it sends it.

**Test.** `TestAFollowerThatFailsEveryRebuildStillCommitsItsCut`. **Cost.** None.
