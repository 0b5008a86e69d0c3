# One use of AMX stopped all saving

**How it showed.** A program that had loaded one tile and slept could not be cut, so a drain waited for it for ever. Libraries such as ONNX Runtime and oneDNN do that unasked.

| Option | Verdict |
|---|---|
| Save the tiles | A thread has no room for them until it has faulted on one, so a restore would run a tile instruction in each. I had no processor with AMX to try that on. They are also 8 KiB a thread, and would tie the actor to such processors |
| **Refuse `ARCH_REQ_XCOMP_PERM`** | Built. It answers as a kernel before 5.16 does, and a program may not use the tiles without it |

A process that holds the permission from an earlier release still gets it at a restore. I first gave the filter an exception for that, by a third argument. The test still passed when I broke the exception: a restore's calls are made with seccomp suspended. So it went.
Such a process is still refused while its tiles are loaded, until it executes another program. So is any in a sandbox that an earlier release started, until its next restore.

**The same for the rest of the kind.** I read every refusal in the engine for states that a program gets by asking, and falls back from.

| State | Now |
|---|---|
| hugetlb by `mmap`, `shmget` or `memfd_create`, as PostgreSQL tries by default | `ENOMEM` or `EINVAL`. With `MAP_NORESERVE` it succeeded even on a host without huge pages |
| Another line discipline | `EINVAL`. A filter cannot read the number, so setting `N_TTY` fails too |
| A shadow stack, which glibc turns on by a tunable | `EINVAL` |
| Tagged addresses, which were dropped silently | `EINVAL` |

The filter now reads the flags of each `mmap`, so the kernel no longer caches its verdict on that call. Its cost was not measured.

The other lasting refusals are limits on size, or take a program that means to get there: a socket connected to itself, a lease that only a mapping holds, memory above 128 TiB, 32-bit code. None has a call that could be refused without harming ordinary uses.
A thread that turns on `CPUID` faulting for itself, as `rr` would, [keeps it](../processor-kinds.md).

**Tests.** `TestWhatCouldNotBeSavedIsUnavailable` and `TestAGenerationThatHoldsAMXIsGrantedItAgain`. Without AMX the second shows only that the request reaches the kernel.
