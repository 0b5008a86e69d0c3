# States of threads that were acknowledged and could not be restored

**Showed** in reading each error return of the restore in `engine`, `task`, `tracee` and `cputime`.

| State | Restore's error | Now |
|---|---|---|
| A `vfork` that waits, at its `RLIMIT_AS` | `ENOMEM` | Limits are set last |
| The table of processor time is unmapped, or the C library truncated | `EIO` | Its clocks start afresh |
| A sleeping thread with a segment register that ptrace does not take | `EIO` | Refused by name |
| A scheduling policy, or an `oom_score_adj`, that the new host refuses | `EINVAL`, `EPERM`, `EACCES` | The usual one, with a warning |
| An exit signal above 64, which older kernels' `clone` takes | `EINVAL` | None, as none was ever sent |

**Tests.** `TestWhatACutAcceptsOfAThreadIsRestored` failed for the first three; 7.3 refuses the last. `TestAPolicyThatTheHostLacksFailsNoRestore`. Nothing tests `oom_score_adj`.

**Left.** These depend on the host, so another worker can succeed: on 6.12 a pid above its `pid_max`, secure bits that its kernel lacks, Yama's stricter modes for a debugger, and filters that fit only beside a shorter one of the sandbox.

**Attempt to break it.** A `vfork` that waits with no descriptor, signal or file size left under its limits was restored, and kept them.
