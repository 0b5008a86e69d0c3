# A follower got no cut after its owner's restart, nor while a commit waited

**Found by** a model that read [the design](../hot-actors.md).

**Showed as** lost work in an outage of the store. A death 20 s after a restart lost 21 s. With the outage beginning between a promotion's upload and its swap, a death 22 s later lost 26 s. Both now lose under 3 s.

## After a restart

**Cause.** A new writer could run ahead only after its first commit, and could not even begin without the store: the head and the base's index were there alone.

**Fix.** The first provisional cut on each base writes those beside the spool, and each cut's note has its packs. The next worker makes the same writer of them, as soon as it is told of a follower or can open the instance.
A commit removes the copy before its swap, so a copy that exists is of the head's newest generation, and the resumed writer knows no less than the old one would have. Its first swap reads the head anew.
The hashes of the host files that are stored are kept too, or the first cut would ask the store for them. That cut is promoted at once and outside the budget, as the first commit was before.

A second writer only for the outage was weighed. Its handing over would have had to tell memory, logs and commands whenever the spool proved lost.

## While a commit waits

**Cause.** The swap ran on the goroutine that takes the cuts. And a follower's cut is valid on one base, while until the swap resolves there are two.

**Fix.** `Writer.Swap` waits beside that goroutine, which after half a second goes on with provisional cuts and nothing else. Each is offered on both bases, the new one first.

**Tests.** `TestAFollowerGetsCutsFromAWorkerThatHasRestartedWithoutTheStore` fails without the first fix, and `TestOnlyProvisionalCutsAreTakenWhileAPromotionsSwapWaits` without the second. Also `TestTheNextWorkerRunsAheadWithoutTheStore`, `TestAResumedWriterCommitsOnTheHeadAsItIsNow` and `TestCutsGoOnWhileASwapIsInDoubt`.

**Cost.** A hot actor's index is encoded once more for each promotion, outside the pause. After a restart its memory passes through the spool. Other actors pay nothing.

[A restart while a swap was in doubt](a-restart-in-a-commit-left-the-follower-without-cuts.md) still found no copy.

With the store hung and a lease of 5 s, `inspect` showed the first cut 14 s after each of three restarts. The new worker first waits for the inherited lease, and then to be told of the follower.

[A new host file](a-new-host-file-kept-cuts-from-the-follower.md) also kept cuts from the follower.
