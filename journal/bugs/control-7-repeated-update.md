# A repeated update acted twice

**How it showed.** An update with a request id lost its answer, a later one took the lifetime away, and the repetition brought it back. The actor was deleted.

**Cause.** The call stored a mark and ignored it.

**Fix.** Each update gets a random name, which goes into its mark and into the actor's record in one transaction, before the swap. The mark also notes when the swap has landed. A repetition writes only if its name is still the record's and the head lacks its change. If a later update has begun and the head does not show this one, it fails with `aborted`. A leader confirms that it still leads before it builds on a head that it has read again, so a deposed one cannot undo its successor's update.

**Cost.** After a leader's death in the middle of an update that a later one has overwritten, the repetition says `aborted` although it once took effect.

**Test.** `TestARepeatedUpdateUndoesNoLaterOne`, with and without a change of leader, fails on 3e6ac60. `TestAnUpdateOutlivesItsLeader` covers a swap that never landed. The case fails on 3e6ac60 and passes now.

**Tried.** A counter in the head was dropped on paper: a worker of the last release erases it at its next commit. The first version read the head under the caller's context, so a caller who left early stopped its update, and the case could not run.

**Attempt to break it.** A second look read the repetitions of an update whose swap landed, landed late or never did, with a later update between. It found nothing. The case passes. Its tests passed five times on two cores beside busy loops.
