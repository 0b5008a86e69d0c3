# inventory A10: an interrupted `time` returns 0 on another vDSO

A signal handler that runs at the cut returns into the old vDSO, whose data reads as zeros in its stand-in. It takes a signal within a few instructions of `time` or a coarse clock, a cut within that handler, and a restore on another kernel build.

**Considered, not tried.** The data's layout differs between kernels and is described nowhere. Filling every word with the time would mend `time`, and send the coarse monotonic clock decades ahead. Searching every stack for signal frames would lengthen each pause, and a stale frame would tie its actor to one kernel.

**Fix.** The layout need not be described: the old host finds it, by looking for the present time in its own data, and the cut records it. A stand-in then has [the data of the cut](core-10-clock-reading-across-a-restore.md), so no frame has to be found.
The test for that showed a worse case, by reading: a frame at the second or third instruction of a function returned into the stand-in's jump. A stand-in now uses a [detour](core-2-interrupted-clock-reading.md). All clock functions of 7.3 and of Debian's 6.12 have one.

**Test.** `TestAClockReadingIsFinishedOnAKernelWithAnotherVDSO` holds `time` and three clocks at each instruction, and changes one byte of the saved image. A generation of the release before has no such data, and behaves as it did.
Threads inside pass too, so placement's demand for the same vDSO could be dropped for generations with that data. It stays, as a worker of the release before needs it.
