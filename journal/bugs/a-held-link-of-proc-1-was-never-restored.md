# An actor that held a link in `/proc/1/fd` was never restored

**Found by** a tester of 13a1cdef.

**How it showed.** On an image, a program held `/proc/1/fd/1` with `O_PATH` and `O_NOFOLLOW`. Its checkpoint was acknowledged, and every restore failed with "no such file or directory".

**Cause.** The worker made those three links just before the thaw, after the engine had opened the saved descriptors.

**Fix.** The engine makes them itself, from the saved pid, before it opens any file. It also does so for a new program, which removed the hook `Command.Forked`.

**Test.** `TestWhatImagesCountOnFromDockerHoldsThroughAFailover` holds the link.
