# After a recovery, a restarted worker saved wrong file contents

Found by an independent tester of the operator's tools.

**How it showed.** The surviving store disk lacked an actor's last commits, and its worker had restarted since the others were lost. `node recover` said that it carried on, and generations were used again.
Its next checkpoint was acknowledged and `fsck` called it whole, but the files that only the lost commits had held came back with wrong bytes. A head that was put back from a backup did the same.

**Cause.** The new process knew no generation. The recovery took that for generation 0, which any head agrees with. The writer was then opened on the older head,
while the block server, which outlives the worker, gave only what had changed since its own last commit.

**Fix** (`actor/last_commit.go`). Each commit notes its generation in the instance's directory, before the volume hears of it and before the acknowledgment.

| Who | Does with it |
|---|---|
| The next worker | Opens no writer on a head with an older generation. It [skips that head](a-cold-backup-of-all-store-nodes.md), and ends the instance. |
| `node recover` | Lets such an instance carry on only if its head has that generation. With no note, as of an instance that 3e6ac60 saved, it is fenced. |

A commit that landed just before the worker's death may be missing from the note. The volume has not heard of it either, so its changes are against the noted generation, which is all that the head must have.

**Cost.** A write of 20 bytes for each commit, not synced, as no instance outlives a boot. An instance that is the only whole copy of its actor does not carry on if its worker has restarted: it is fenced, and named.

**Not chosen.** To have such an instance save everything again. That would keep its work, but the volume, the logs and the deleted files would each need a way to begin anew on a base that they have never seen.

**Left.** An instance that 3e6ac60 saved has no note until the new worker has read its head. A backup that is put back in just that gap, with no recovery, is not noticed.

**Tests.** `TestARecoveryAfterAWorkersRestartFencesOnlyWhatHasLostCommits` and `TestARestartedWorkerBuildsOnNoHeadThatHasLostItsCommits` both get a file with wrong bytes without it.
`TestAnInstanceWithoutItsHeadDoesNotCatchUp` has the recovery's rule. The tester's two scripts pass.

**Attempt to break it,** by an independent tester. The three first scripts pass. In [a trial of plain faults](a-cold-backup-of-all-store-nodes.md), 21 restarts of workers and an upgrade from 3e6ac60 skipped no head.
A restart *during* a recovery [ended the only whole copy](a-restart-during-a-recovery-ends-the-only-copy.md) of an actor. By reading, an actor that was never saved is fenced by a recovery if its worker has restarted, as its note of 0 counts as none. The recovery names it.
