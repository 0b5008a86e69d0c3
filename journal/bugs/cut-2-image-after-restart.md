# An actor on an image hung after its worker's restart

**How it showed.** Its first read of an image's block never returned. `image-after-worker-restart.sh` failed on the released binary.

**Cause.** The new worker opened the generation that the volume was restored from, to serve the image under it. That generation is kept only while the volume's own blocks are being fetched. The block server asked again for ever.

**Fix.** Once the volume has all its own blocks, the worker serves the image alone. If the store says for 10 s that an object is missing or corrupt while a read waits, the volume fails, and the actor is restored from its head.
A background load that meets such an error harms nobody, and goes on trying.

**Cost.** None. Block servers of the released version need no change.

**Tests.** `TestAnImageIsServedAfterTheVolumesOwnBlocksAreCollected` fails without the first part. `TestAReadOfBlocksThatAreLostFailsTheVolume` covers the second. The case passes.

**Attempt to break it.** A second look found that the background load did harm. Once it had met a lost object for 10 s, any read in flight failed the volume, and the restore lost work and met the same object.
An order now says if no read waits for it, and its errors do not count (`TestLostBlocksThatNobodyReadsFailNoVolume`, which fails without that). A block server of the released version does not say so. The case passes again.
