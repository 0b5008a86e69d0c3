# A reader of /proc/self/maps under Landlock was never restored

**Found by** a model as tester. A loop of `grep` under a ruleset that denies truncation failed 1 of 31 moves.

**Cause.** A description keeps the rights that Landlock denied when it was opened. A restore opened each such file again in a helper with a domain of its own, which may not inspect another process.

**Fix.** That is done only where the right could be used: truncation of a regular file that is open for writing and not in a proc, and `ioctl` on a device. So `ftruncate` on a writable entry of `/proc`, which does nothing, now succeeds after a restore.

**Test.** `TestLandlock/inspector` failed without it.
