# store-19: a last commit that a recovery lost ended its instance

**How it showed.** By reading. The store stops between the last upload of a move or suspension and its swap, and is recovered without that upload. The commit fails, and the instance, which was the only whole copy, was ended.

**Cause.** After any failure of a last commit the swap might still land, so the instance was never thawed.

**Fix.** One failure proves that it cannot: the head is still the writer's, has the recovery's mark, and a pack of the cut is missing. The mark has overtaken every earlier swap, and the leader's `Finish` refuses a cut with a missing pack.
That is `ErrVoid`, and the handover is called off like one that failed earlier. A leader that finds the cut lost gives the worker 10 s to reach the store before it evicts, and a drain of the target no longer waits for such a move.

**Cost.** If the worker alone stays without the store, its eviction comes 10 s later.

**What remains.** If the survivor has the swap and lacks the pack, the head has gone to its next owner, and the instance must end. That is an acknowledged write that the recovery has lost, and `fsck` names it.

**Tests.** `TestAnActorOutlivesTheLossOfItsLastCommit` (a move and a suspension) fails without the fix. The simulator's `TestAnActorOutlivesTheLossOfItsLastCut` fails without either change of the leader.
Both have stand-in actors. A try with a real one, whose pack was deleted while its target rebuilt it, found that the checkpoint reported the end of its context in place of `ErrVoid`. That is mended; the moment cannot be forced, so no test keeps it.

**Attempt to break it.** Someone who did not write it found that the proof rested on the pack staying lost. A repetition of its upload that landed late let the leader's `Finish` hand the head to the target while the source ran on.
And a commit that was refused for a lost image or host file still ended its instance. The writer now swaps the head to use up the commit's number before it says `ErrVoid`, which covers both, and costs one swap and a gap in the numbers.
`TestALastCommitThatARecoveryRefusesIsVoidForGood` fails without that. By reading, these held: a swap that only the lost disks had, after which the target ran (the recovery fences that head), and a leader of 3e6ac60, which has no `Finish`.

**A second attempt** raced the refused commit 1,000 times against the leader's `Finish`, the pack's late landing, a second recovery's mark and the shedding of history, with random delays and lost answers. 828 ended void and 172 handed over.
None had two owners or none, no later `Finish` passed a void number, and each void instance saved again. The simulator was not used for this, as its heads have no used numbers.
By reading, a second recovery that loses the voiding swap, before any commit, fences the instance. That is safe, but ends an instance that the recovery says carries on.

**The swap without its pack (open).** `TestKnownARecoveryKeepsAMovesSwapAndNotItsPack` stops the store just after a move's swap, and deletes the pack. If the store is back within a second, the target thaws its copy and the actor runs. After 15 s the target has given that copy up, and the actor stays `pending`.
A build whose target repeats its `Accept` for as long as its lease lasts passed the simulator, and still failed that test; why was not traced. It could not be enough anyway: a real recovery fences every head whose instance is not known to run, since an `Accept` and later commits may be among what was lost. It was not kept.
The commit was on two disks, as promised, and both are gone. The round before it is usually a fraction of a second older.
