# guards-5: a small actor made its worker allocate gigabytes

**Cause.** A cut copied each changed and deleted host file into the heap, with a limit for each and none for the sum. Descriptors that share a description were not counted at all.

**Fix.** Such files [stay on the volume](fidelity-11-upgraded-program.md). Without BTF they are still copied, up to 16 MiB in all. Descriptors are counted before they are read, and a cut is refused by name above one for each 256 bytes of the memory limit, or 262,144 if that is more.

**Cost.** One `stat` for each descriptor table in a pause.

**Left.** There is no single budget. Sockets, message queues and [inotify queues](fidelity-8-rarer-restores.md) keep their own bounds, which do not follow `--memory`.

**Test.** `TestDescriptorsCountAgainstTheMemoryLimit` failed without the fix. `deleted-host-files-stall-worker.sh` passes: the worker grew by 75 MiB.

**Attempt to break it.** A second look sent the same pages to many sockets with `sendfile`. One cut of an actor of 32 MiB then allocated 791 MiB in all, for 96 MiB of queues. The bound on sockets is now twice the memory limit, between 64 and 256 MiB, except in a move (`TestSocketQueuesCountAgainstTheMemoryLimit` failed before). The case passes.

A third look found that this bound left an actor unsaved. Under cgroup v1 the kernel counts TCP's buffers apart, so plain writes queued 150 MiB in an actor of 64 MiB. There TCP's bytes now count only against the 256 MiB, as they did at first, and `sendfile` to TCP sockets can again reach that much. `TestTCPQueuesThatTheKernelCountsApartAreSaved` failed before.
