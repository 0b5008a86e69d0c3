# One `mremap` cannot move several mappings after a checkpoint

Found by an independent tester of memory. **Open.** 3e6ac60 does the same.

**How it showed.** A program that exchanged parts of its buffers got `EFAULT` from a call that succeeds outside Stet. Two mappings of 1 MiB with different protections show it after one checkpoint. If only the second is tracked, the call fails with the first already moved.

**Cause.** Linux moves several mappings in one call since 6.17, but, it seems, none that is registered with a userfaultfd. Tracking registers them. The kernel's source was not read.

**Why it stays.** No remedy was tried. It would take tracking without a userfaultfd, or the filter that [cut-11](bug-cut-11-split-mappings.md) rejects.

**Test.** `TestKnownOneMremapCannotMoveSeveralMappings`.
