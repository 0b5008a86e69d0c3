# Three more ways to lose a sound follower's cut

Found by a model as tester. In each, a hot actor went back by about 30 s although its follower had a cut of under 2 s.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| Its worker is cut off while it has SQLite open | An adoption gave the cut up after any failed rebuild, even a refusal that is meant to pass | It commits what it has verified and stored, as a salvage does | `TestACutThatALivingWorkerHasIsCommitted` |
| The store is 88% full | The upload took the whole cut for growth, and wanted the margin on top | The owner's offer says how much of it replaces stored pages or is dead. Only the rest is held to the margin. While the store is short of room, the owner also merges mostly dead packs at once | `TestOnlyACutThatGrowsIsHeldToTheMargin`, `TestACutHasFewDeadPagesWhileTheStoreIsShortOfRoom` |
| Its host dies just after a promotion's commit | That commit voids the follower's cut, which was offered again only afterwards | Before the commit, the follower is given the same cut on the new base. It keeps both, and the head says which counts | `TestAFollowerHasTheNewestCutOnBothSidesOfAPromotionsCommit` |

With the margin alone mended, the second still failed in one run of five. We took the dead pages for the cause, and did not confirm it.

The simulator demanded that an adopted cut had been rebuilt, which is the first bug's rule. It now demands that its rebuild has ended.

**Cost.** A cut that no worker can rebuild now becomes the newest generation, as it would have at its promotion. A promotion's commit waits for one small pack and its offer, or 3 s for a follower that hangs.

**What is left.** Early offers need version 6. While a commit waits out an outage of the store, and from a worker's restart to its first commit, no newer cut is sent.
