# A tight worker disk rolled actors back

Found by a model as tester.

**How it showed.** With no fault of any node, actors lost their instances:
- one that rewrote a large file while its cut was uploaded, or its small neighbour;
- four of ten that only read a file of their image;
- one that was resumed or failed over to a worker without room for its files, again and again, while a neighbour exited on `ENOSPC`.

**Cause.** [Withholding](../worker-disk.md) limits only new files. A cut's second copies, an image's blocks and a restore's files were not limited, and whichever block server grew last ended itself.

**Fix.** No block server ends itself for growing. The worker sets a pressure in the memory that it shares with each.
- At the first level, a server reads its image without keeping the blocks.
- At the second, a write that needs second copies waits for the cut, and then voids it. The worker looks at that flag after each read, so it commits no block that has changed.
- A write that finds the disk full is repeated for 20 s.
- A worker refuses a restore whose files do not fit, before it claims the head.

Refusing those in placement was only reasoned about: a worker reports no spare room once its largest volume is full, so small actors would have waited beside gigabytes.

**Cost.** On such a disk, rewrites wait, checkpoints of that actor fail, and an image's files are read through the worker each time. An actor waits while no worker has room for its files.

**What is left.** A block server of an earlier release keeps the old rule until its actor moves. A disk that something else keeps full has [its own entry](a-full-worker-disk-rolls-actors-back.md).

**Tests.** `TestACutWhoseSecondCopiesHaveNoRoomIsGivenUp`, `TestAnImageIsReadWithoutRoomForItsBlocks`, `TestAVolumeOutlastsAMomentOfAFullHostDisk` and `TestAResumeWaitsForRoomOnTheWorkersDisk`.

**Attempt to break it, by a model that had not written the fix.** It found three actors that the new refusal kept from a worker with room. It never saw a voided cut.

| Refused | Fix | Test |
|---|---|---|
| One of those that had filled that very disk | Restores keep less back than the smallest volume does | `TestTheLargestGoesWithoutFirst` |
| One that had set aside more than the disk with `fallocate` | The head's footprint has a new, optional `files`, without that and without copies. A head that lacks it is not refused | `TestARestoreNeedsRoomOnlyForAnActorsOwnData`, of the sum alone. A test on a cluster passed without the fix, and was dropped |
| One beside the copy of an unused image | Those count as room | `TestTheCopyOfAnUnusedImageGivesWayToARestore` |
