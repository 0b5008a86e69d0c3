# Writes to blocks that a volume had given out before filled the worker's disk

Found by a model as tester, after [the last fix](a-tight-worker-disk-rolls-actors-back.md).

| Showed as | Cause | Fix |
|---|---|---|
| An actor preallocated 800 MiB on a worker with 600, and filled it. A neighbour that wrote no file was rolled back. | Room that is set aside counted only up to `--memory`, and withholding cannot stop a write there. That fix had removed the guard which ended such a volume. | It counts in full against the volume's own share, so the third `fallocate` fails. On a disk that is far beyond all shares, a volume grows by no more than is left. |
| A resume filled the disk, after the actor had replaced files of its image. | Its need was reckoned as the file system's use less the image's size. | It is the size of the volume's space in the generation, which is just what a restore writes. |

**Tests.** `TestWhatAVolumeSetsAsideCountsAgainstItAlone`, `TestAVolumeThatFillsWhatItSetAsideLeavesRoomOnTheHostsDisk` and `TestARestoreNeedsRoomForJustTheBlocksThatItsActorWrote`. The last replaces a test of the old formula.

**What went wrong.** The guard first counted the blocks that were written, and not those freed. Another model showed that it ended a small actor which kept replacing one file. It now goes by what the block file holds: `TestAVolumeThatFreesWhatItWritesHasNoOverdraft`. Writes that came together also all passed it before any was stored, which failed its test in one run of 20. Each is now checked and stored in one turn.

**Cost.** Each cut adds up the extents of its volume, after the pause.

**Left.** A volume that gets no room for 20 s fails, and its actor goes back to its last generation. Waiting for ever was only reasoned about: a cut needs a flush, so that actor could be neither saved nor moved, and would be stuck beside workers that have room.
