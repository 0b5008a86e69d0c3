# A working directory in a zombie's `/proc` could not be entered again

**Found by** `TestAFileIsItsInode/in_a_zombie`, which failed every time on Linux 6.18.44.

**How it showed.** A process had entered `/proc/PID/fd` or `fdinfo` of a child, which then ended. Every restore failed with "permission denied".

**Cause.** That kernel lets nobody in the actor search those directories once their process has no memory. Descriptors were opened while the future zombie still lived, but working directories were entered afterwards. Why earlier kernels allowed it was not traced.

**Fix.** Such a directory is entered at the same step as the descriptors are opened.

**Left.** In a sandbox the mounts do not exist yet at that step, so such a process still enters afterwards. That was not run.
