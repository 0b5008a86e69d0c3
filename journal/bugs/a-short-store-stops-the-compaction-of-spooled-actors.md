# A short store stopped the compaction of actors that spool

**Seen.** On a fleet with `--as-s3`, the store's 18 disks went from 242 GB after the first commits to 408 of 439 GB in five minutes, and stayed there. Commits were refused, and one hot actor was unsaved for 7 minutes.

**Cause.** Mostly the store's size. Plain puts are kept as three copies and not coded, so the 242 GB were the live data, and the disks held 1.8 times that. Packs may take [2.3 times](../../docs/format.md#retention-and-collection), beside a minute of history. We found no sign of a leak, but had no listing of that store.

One fault kept it from recovering. A commit from the spool is the only compaction that such an actor gets, and on S3 that is every actor. It emptied no pack while the store was short of room, which is just when other actors are compacted hardest.
That run had no `s3-size`, so its workers knew of the shortage only from refusals.

**Fix.** Such a commit now empties packs on a short store too. After one that the store had no room for, the next goes without, so a small commit is not held up by the copies.

**Tests.** `TestAnActorThatSpoolsIsCompactedWhileTheStoreIsShortOfRoom` and `TestACommitThatHasNoRoomToCompactIsMadeWithout`. The fleet's run was not repeated with the fix.

**Second reading,** by a model that had not written it, and by reading only. No fault. A refusal at the margin does not stand against the next upload, since that writes less. While there is room for a commit and not for its copies, every other commit is refused.
