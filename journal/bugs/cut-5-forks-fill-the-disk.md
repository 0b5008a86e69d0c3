# cut-5: a pool of forks filled the worker's disk

**How it showed.** 24 forks of 100 MiB took all of a 1.5 GiB disk, kept it, and left a neighbour unsaved.

**Cause.** Each fork was staged in full. A spill could grow to the disk's floor, and only a commit freed it.

**Fix.** Shared pages are [staged once](cut-4-fork-for-each-task.md). A spill is weighed among the volumes (`room.CheckSpill`): the largest leaves a quarter of the room, and a small one may still go to the floor.
A cut that fails with `ENOSPC` sheds its spill, and the next one stages those pages again. Pages of processes that have ended are freed at the next attempt.
A cut that fails for another reason keeps its stage, within that share, so that the rounds of a large actor are not lost.

**Cost.** An actor whose changed pages need over three quarters of the free room is no longer saved there.

**Tests.** `TestAPoolOfForksIsStagedOnce`, `TestPagesThatTheStageShedsAreStagedAgain`, `TestALargeSpillLeavesRoomForASmallOneAndForVolumes`.
The first failed with loans turned off, and the second when shed pages were not reclaimed. No test fills a real disk with a spill. `forks-fill-the-disk.sh` passes.

**Attempt to break it.** A second look put a worker on an ext4 loop disk of 2 GiB, with three self-checking actors, and filled and freed that disk twelve times during their cuts. Spills failed both at the check and in the write itself.
Each actor was saved once there was room, and was right after its host's death. The generator now sheds stages at random too.
