# fidelity-14: a process at its limit of address space keeps its actor unsaved

**Showed** as "may not map 1 MiB of executable memory" at every checkpoint.

**Cause.** Injected calls need scratch memory, and `mmap` obeys the process's `RLIMIT_AS` and `RLIMIT_DATA`. `ulimit` lowers the hard limit too, which the worker cannot raise without `CAP_SYS_RESOURCE`.

**Fix.** After `ENOMEM` the worker reads 1 MiB below the process's stack through `/proc/PID/mem`. The kernel grows the stack for that, by the reader's limits. `mremap` then moves the new pages to the scratch's place, which needs no further room, and leaves the stack as it was. The first thread must be stopped for that.

**Cost.** None for other processes. A worker that dies in such a pause leaves the process 1 MiB over its limit. A stack within 1 MiB of the worker's own `RLIMIT_STACK`, or the limit on mappings, still refuses. A process at its limit has no room for the record that finishes a transfer, so a cut can shorten its blocking write.

**Test.** `TestAProcessThatCanMapNothingIsSaved`, for both limits, fails without the fallback.

**Attempt to break it.** A second look only read the change and ran its tests again, and found nothing.
