# A program whose vDSO may not run was never saved

**Showed** as cuts that failed with "injected code raised SIGSEGV", after an `mprotect` of the vDSO to `PROT_NONE` or `PROT_READ`.

**Cause.** Injected calls start from the vDSO's tail. It was found by reading through `/proc/PID/mem`, which passes over the protection. A fault with signals blocked also makes the kernel reset the program's `SIGSEGV` handler, so it must not be found out by trying.

**Fix.** The stop asks for the mapping's protection (`PROCMAP_QUERY`), and otherwise uses the tail of the program's code, as for one that has unmapped its vDSO. If there is none, the cut is refused by name. A restore gives the vDSO the protection that it had.

**Cost.** Three system calls for each process in which a pause makes calls. The previous release restores such a generation with a vDSO that may run.

**Test.** `TestStories/vdso_that_may_not_run` failed without it.

**Attempt to break it.** It held through cuts and moves with a `pwritev2` and a `sendmmsg` that were cut short under `PROT_NONE`, a traced process in each kind of stop under `PROT_READ`, and a waiting `vfork` under `PROT_EXEC` alone.
