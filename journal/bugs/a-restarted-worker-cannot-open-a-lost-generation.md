# After a recovery, an actor whose worker had restarted was never saved again

Found by an independent tester of the operator's tools.

**How it showed.** An actor's head survived and its newest manifest did not. `node recover` said that it carried on. It ran unsaved for good, as the only whole copy, and neither `ls`, `status` nor a metric said so.

**Cause.** A new worker opens its writer on the head's generation, and repeated that without end. What saves lost pages again needs a writer.

**Fix.** Once the head has a recovery's mark, such an instance gets a writer that builds on nothing, and its next cut holds every block of its volume. A new worker saves memory and logs in full anyway.
Until then, and where that cannot be, its `last_error` says that it is not being saved.

**Cost.** None unless a generation cannot be opened.

**Left.** With no index, nothing can check that the cut is complete, so it is made only where the volume has all its blocks. An actor whose files are not all fetched waits for them.
One on an image stays unsaved: a block that it has discarded is saved as zeros over the image's, and only the lost index tells which those are. The block server, which outlives an upgrade, has no call that lists them.
`TestKnownARestartedWorkerCannotSaveAnImagesActorAgain` shows that. An instance that 3e6ac60 has saved last stays unsaved too.

**What failed on the way.** The first form looked for the mark in the head that the worker had taken back, which in the tester's script is from before the recovery. The test now has that order.

**Test.** `TestARestartedWorkerSavesAgainWhatARecoveryHasLost` fails without it. It also passed once with an actor that had been resumed, with 60 MiB of fetched files and a deleted one. The tester's script passes, once it resumes the actor that it has suspended.

**Attempt to break it,** by an independent tester. On four store nodes, four actors lost their newest manifest while their worker restarted. Three were forks that had been resumed. Each had a deleted open file, a mapped file, shared memory and files in `/tmp` and `/dev/shm`.
All were saved again unasked, and had the same bytes and output after a suspension. One whose head had also lost commits [was ended](a-restart-during-a-recovery-ends-the-only-copy.md).

## An actor on an image

"Only the lost index tells" was wrong. The block server knows which blocks are local and which are still the base's, and all others are zeros. `resave` now marks those as discarded, and the cut saves the image's among them as zeros.
An older block server does not offer that, and its actor stays unsaved as before. The ordinary saving again, without a restart, gains too: a lost pack may have held such zeros.

`TestARestartedWorkerSavesAnImagesActorAgain` compares files after a failover, and `TestAnImageNeverShowsThroughWhatWasWrittenOrDiscarded` now also loses all generations at random, and compares every byte.
