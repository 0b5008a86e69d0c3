# A cut inside the vDSO stranded its actor

**Problem.** A cut that found a thread inside the vDSO said that it needed that very image. The image has the kernel's build id in a note,
so every patch of a fleet's kernel left such an actor with no worker.

**Options.**

1. Let no cut end there. A thread that is stopped or traced there never leaves, and a program that only reads the clock would lose cuts.
2. Compare only code. That covers a patch, and no other new kernel.
3. Drop the need. The stand-in (`memory.standIn` with `ClockData`) could already finish a call on another vDSO, and
   `TestAClockReadingIsFinishedOnAKernelWithAnotherVDSO` showed that at each instruction. Only placement refused.

**Chosen:** 3, which deletes `Features.Inside`, and holds for stored cuts too. 2 is added because it spares a patched kernel the stand-in, and serves
cuts that have no `ClockData`. 1 is kept for a kernel whose clock tables or prologues are unknown (`CallsOutliveVDSO`), for routine cuts as well.

**What the need was hiding.** A reviewer asked what a stand-in does to `__vdso_getrandom`. A restore wipes its state, which the function notices by
comparing the state's generation with the kernel's. The stand-in's was zero too, so the call returned zeros as random bytes.
`TestRandomBytesThatARestoreInterruptsAreRandom` failed with another vDSO, both for a stopped thread and for a signal's frame. The second was never refused,
so version 6 has the bug. The stand-in now has another generation. Its place before Linux 6.15 (offset 640) is from the kernel's
source, and the test checks it only when it runs on such a kernel.

**A wrong guess.** I expected no covered instruction on Linux 7.3. Its two `futex_robust_list` functions are too short for a detour. They read no
data, so a stand-in now leaves them as they are. The kernel then does not repair a thread that it interrupts in that copy, as on a kernel without them.

## Attempt to break it

Without `Features.Inside`, a worker of version 6 on another kernel would take such a cut of a newer worker, and its stand-in still returns zeros from `getrandom`.
So the state keeps the mark until the cluster has version 7 (`TestAWorkerOfVersion6IsToldOfAThreadInsideTheVDSO`). Placement is not told: the old worker's restore fails, and another is tried.
This was found by reading, and not run on two kernels.
