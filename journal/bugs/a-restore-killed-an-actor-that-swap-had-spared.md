# A restore killed an actor that swap had spared

**Found by** a tester of 13a1cdef, on emulated workers with cgroup v2.

**How it showed.** An actor held 100 MiB under `--memory 96MiB`, partly in swap. Its checkpoints were acknowledged. On a worker without swap its restore had it killed for memory, for good.

**Cause.** Version 2 has no limit on memory and swap together. Stet enforces one, and spares 8 MiB and 256 KiB for each processor, as the kernel's counts lag. A cut passed whatever was spared, and a restore gave none of that.

**Fix.** A cut notes the overdraft, and a restore raises the limit by it and by the usual 16 MiB for the kernel's needs. The field is the one that version 7 already reads, so its workers restore such a cut too.

**Rejected.** Refusing the cut leaves a running actor unsaved. Killing at the first byte kills actors that only seem to be over.

**Cost.** An actor that keeps overdrawing gains that much at each restore, up to twice `--memory`. `inspect` shows the addition, and the quota counts it.

**Tests.** `TestAnOverdraftThatIsSparedIsReported` and `TestARestoreMakesRoomForWhatSwapHeldBeyondTheLimit`. Neither needs swap.
