# One `mremap` cannot move several mappings after a checkpoint

Found by an independent tester of memory. **Defined:** every kernel before 6.17 refuses the call too, so a program that makes it can fall back. 3e6ac60 does the same.

**How it showed.** A program that exchanged parts of its buffers got `EFAULT` from a call that succeeds outside Stet. Two mappings of 1 MiB with different protections show it after one checkpoint. If only the second is tracked, the call fails with the first already moved.

**Cause.** Linux moves several mappings in one call since 6.17, but none that is registered with a userfaultfd, whatever its mode (`vma_multi_allowed` in `mm/mremap.c`). Tracking registers them.

**Attempt.** Only a call with `MREMAP_FIXED` and equal sizes can move several, and `realloc` makes none, so a narrower filter than the one that [cut-11](cut-11-split-mappings.md) rejects would do.
A small program tried it on Linux 7.3, outside the engine: seccomp hands just those calls to a listener, which unregisters the range and lets the call go on.

| Case | Without the filter | With it |
|---|---|---|
| Two tracked mappings | `EFAULT` | Moved |
| The same, if the range is registered again before the call goes on, as a round may do | | `EFAULT` |
| One mapping, 5,000 times, under a timer whose handler lacks `SA_RESTART` | All moved | 26 fail with `EINTR`, also with `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` |
| One mapping, while the listener is away for a second | | Waits that second |

**Why it stays.** A filter cannot see how many mappings a range has. So a move of one, which works today and on every kernel, would get an error that `mremap` never gives, and would wait for a worker that is down.
That is worse than the failure of a call that only Linux 6.17 and later allow. Soft-dirty bits need no userfaultfd, but the kernel that this ran on is built without them.

**Test.** `TestOneMremapOverTwoMappingsFailsAndLosesNothing` makes the call, and then one for each mapping.
