# store-5: after `node recover`, the fenced instance deleted the generations that had survived

**Showed:** `fsck` said "whole" after the recovery, and within a minute the actor had no bytes left.

**Cause:** collection rested on "what a head has stopped reaching is never reached again". A recovery breaks that. The writer's ledger was from the lost future, and nothing asked the head before a deletion. A refused commit still made its deletions.

**Fix:** a deletion needs a warrant (`snapshot/delete.go`): a head that was read at most 5 s before the call ends, and that has the same recovery mark as the head from which the garbage was worked out. A writer's also needs its own epoch.
A recovery marks every head, and waits that time out. Deletions that travel with a commit follow its swap, in the store's S3 layer and in `CommitInTurn`.
A writer that carries on drops its garbage when it sees the mark, and its sweeps then read every kept manifest.

The catalog's `Commit` still deletes first. Changing that would let replicas of two releases apply one entry differently, so the node that takes the call sends two commands instead.

**Cost:** one read of the head in each round of collection that deletes something apart from a commit, and a second Raft entry for a commit with deletions. Not measured.

**Tests:** `TestAWriterThatARecoveryHasFencedDeletesNothing`, `TestASweepStopsAtARecovery` and `TestACommitDeletesOnlyIfItsSwapHolds`.
`TestRoutineCollectionIsExactAndReadsNothing` forbade the read of the head. It now allows that one call, in a round that deletes something, and is named for it.

**Attempt to break it.** A second look held a sweep's deletions back until a recovery was over. They landed, and destroyed the surviving generation: the last step rested on the 5 s.
Now each group has a guard, an object that a recovery sets to its own name once every head is marked (`snapshot/guard.go`). A deletion carries the name that its sender knew before it read the head, and the catalog compares the two as it deletes.
Until a store's first recovery there are no guards, so replicas of two releases apply the same entries alike and no call is added. After it, a sender that is refused asks for the name and reads the head again.
Only the clock still protects from a sender of the release before, and from deletions that leave the commit stream, such as those beside a head of over 1 MiB.
`TestADeletionFromBeforeARecoveryNeverLandsAfterIt` failed before; `TestAGuardStopsOnlyTheDeletionsThatNameAnotherValue` covers the real store.

A third look asked whether guards can meet a replica of 3e6ac60, which ignores them. They could: a new node refuses to recover beside an old one, but the command then asked the next, and an old node makes no such check. On a store of 3e6ac60 it left 24 guards. The divergence itself was not provoked.
The command now refuses a damage report from an earlier release (`TestANodeOfAnEarlierReleaseCannotBeAskedToRecover` failed before). On that damaged store it refused with none, one and two nodes upgraded, and recovered it whole with all three. Nothing stops a store node from going back to 3e6ac60 after a recovery.
