# Codex failed a command because mounts get other ids

**Found by** a model as tester. Codex reads a directory's `mnt_id` in `fdinfo`, and then wants it in `mountinfo`. A restore between the two fails that command.

**Cause.** The kernel numbers mounts for the whole machine, and no call chooses an id. [A pool of ids was tried](../nested-sandboxes.md#an-attempt-to-keep-mounts-ids), and failed.

**Change.** A cut is tried again while a program has one of those files newly open: eight times at most, within a second. If that was in vain, no cut waits for the next 30 s, and a file that stays open is never waited for again.

A loop that spent a quarter of its time between the two readings was moved 30 times on a local cluster. With eef90c09 it lost its mount 11 times. With three tries it did so twice, which is why there are eight.

**Cost.** Up to eight more short pauses in a checkpoint of such an actor.

**Tests.** `TestACutDoesNotFallBetweenTwoReadingsOfAMountsID` failed before. `TestAProgramThatKeepsItsListOfMountsOpenIsSaved` checks the bound.

**Open,** in `mounts-get-other-ids.sh`. This narrows the fault and does not end it: a cut can still fall between the close of one file and the open of the other, and a program may keep an id for longer.
