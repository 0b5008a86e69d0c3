# Commits waited for a compaction's downloads

**Found** by a tester of 13a1cdef.

**Seen.** On a worker with a slow downlink and a free uplink, small actors got no commit for over 30 s, and a requested checkpoint then took 70 s.

**Cause.** A routine commit of a provisional cut also emptied the actor's wasteful packs. It fetched up to 32 MiB for that, in the actor's one commit lane.

**Fix.** Every actor is compacted by `Writer.Compact`, beside its commits, and any commit takes up the result. A cut that was spooled meanwhile is moved to the copies when that commit is booked, also where it has borrowed a page for another space. This replaces the way in [the earlier fix](a-short-store-stops-the-compaction-of-spooled-actors.md), and its flag for a commit that had no room.

**Cost.** The copies are stored one commit before they are read, which on S3 is 30 s, so a few are dead by then. An actor that comes to rest keeps up to 32 MiB of them unread until its next commit.

**Tests.** `TestTheCommitOfAProvisionalCutFetchesNothing`, `TestACommitFromTheSpoolAsksForACompaction`, and `TestProvisionalCutsBesideCommitsLoansAndPatches`, which now compacts between its commits. `TestActorsWhoseCutsAreAllSpooledAreCompacted` shows that the scheduler grants what those commits ask for, also on a full link.
