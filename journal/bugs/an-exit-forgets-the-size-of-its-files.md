# A restart of an exited actor overfills its worker's disk

**Found** by a model as tester. An actor with 300 MiB of files exited, others took the room, and its `restart` succeeded. A neighbour then got `ENOSPC`.

**Cause.** The generation of an exit had no footprint, so neither placement nor the worker checked anything. The files that are saved of an unsavable actor go the same way.

**Fix.** It has that of a checkpoint, without the memory.

**Left.** An exit that an earlier release has recorded has none.

**Test.** `TestAnExitRecordsTheRoomThatItsFilesNeed`.
