# A restart in a commit left the follower without cuts

**Found by** the author of [the fix for other restarts](no-followers-cut-after-a-restart.md).

**Showed as** no further cut for a hot actor's follower, if the store hung during a promotion's swap and the worker restarted at any time in that outage.

**Cause.** While a swap is in doubt there are two bases, and only the old process knew the second. So it left the next worker no copy of either.

**Fix.** A provisional cut that is taken while a promotion's swap waits now copies that upload with the base: its manifest and layers, where it has moved pages, its label and its host files.
The next worker begins by repeating the swap, which lands at most once. It is then in the same state as the old one, and offers each cut on both bases by the same code.
That commit moves no watermark, as its cut is older than the process. Collection already spared the epoch's packs until the new writer has committed one of its own.

To resume on the old base alone would void the follower's cut on the new one, and have the instance fenced if the swap had landed.

**A wrong guess.** The first version took a promotion's packs to be in the store. A small one travels with its swap, so the repetition committed a generation that did not exist. The test's fifth seed showed that, and the copy now has that pack.

**Tests.** `TestTheNextWorkerFinishesASwapThatIsInDoubt` and `TestAnInheritedSwapKeepsItsLabelAndSavesNoMomentOfTheNextWorker`. `TestCutsGoOnWhileASwapIsInDoubt` demanded that no writer resumes there, and now that one knows of the swap.
On a cluster, the stores were stopped as the worker removed its copy of the base, and the worker was restarted. That is a race, so no test keeps it. Before the fix no cut came in three minutes. With it they went on each time, and the actor passed its own check and `fsck`, whether its worker then lived or died.

**Cost.** None unless a swap takes over half a second. The next cut then encodes two more indexes, outside its pause.
By reading: if the repetition carries a pack and fails unsent, and the dead process's request lands only after that and before the head has gone to the new lease, the next commit is fenced. That is a reported loss.

**Since then** [the one save path](../one-save-path.md#a-workers-restart) has replaced this fix and its tests, and closed the gap that it left after each commit's start and end.
