# A cut lacked the bytes of a direct read into a mapping

**How it showed.** An actor read with `O_DIRECT` into a shared file mapping, and had older bytes there after a resumption. A test of the volume failed now and then.

**Cause.** Writeback can clean a page while the read is on its way into it. The kernel dirties it again from `bio_dirty_fn`, one work item for the whole machine,
after the read has returned. Our wait queued an item behind it, and so passed it whenever it slept on a page's lock. The loop around that gave up with success.

**Fix.** The wait is now a proof, in three steps (`redirty.go`):

1. The device has no read in flight, so every read has queued the item if it needs it.
2. An item of ours has run on each processor, so the kernel's has begun.
3. No kernel thread is still in it. A thread's name says whether it works for the queue `events`, and its stack in which item it sleeps.

A cut whose time runs out in any of them fails, and is tried again. A process that cannot see the kernel's threads waits until the machine has no pinned page; that path has no test.

**Options that were only reasoned about.** Refusing `O_DIRECT` in the filter breaks programs that do not fall back, and would need `openat2` refused too.
Dirtying all mapped pages costs their size at each cut, and misses a mapping that has gone.

The device does not see a direct read of a *host* file, so the cut also adds up `read_bytes` of the actor's processes. With over 256 of those it waits in any case.

**Cost.** Only a cut that follows both a read from a disk and a write to the volume waits. That took 10 ms at the median and 43 at p99, at a load of about 70 on 32 cores, beside the rest of the pause. A neighbour that keeps the item asleep now delays such cuts, where it used to falsify them.

**What is left.** That delay.

**Test.** `TestACutWaitsForPagesThatTheKernelHasYetToDirty` puts the item to sleep on another volume's page. Without step 3 the restored file has old bytes.

**Attempt to break it.** A second look found two ways past the proof.

- The reads of a zombie, or of a child whose parent ignores `SIGCHLD`, show in no process. Now any change of the list of processes, or of the last id handed out, counts as a read (`engine.Reads`).
  `TestTheReadsOfAProcessThatNobodyReapsAreNoticed` fails with the sum. Where the kernel's structures cannot be read, every cut that follows a write waits.
- Step 3 took a thread that was preempted just before the item, or between two of its runs, for one that sleeps in another. It must now also be asleep. That was found by reading, and only the rule has a test.

So an actor that forks and writes now waits in each pause. For a shell loop the median went from 3.8 to 18 ms, and the longest of 70 was 46 ms, at a load of about 250 on 32 cores. Three other ordinary actors stayed under 52 ms.
The case, cut to 120 s, lost no byte in 71 suspensions. That shell loop, beside its neighbour and its stalls, had a median of 16 ms, and two pauses over 100 ms (110 and 138). It was never left unsaved.

The dependence on the work item remains: `TestKnownANeighboursDirectReadHoldsUpNoCut`. ext4 has no switch that makes `O_DIRECT` buffered without a journal, encryption or verity, and none would cover the host's files.
A filter can refuse the flag but not clear it. A listener could, but then opens would wait for the worker. We found no counter of direct reads for one group or volume. None of that was built.
Nor can a cut read the item's list from the kernel's memory, since the item takes it onto its own stack first. What remains is a probe in the kernel that counts each group's direct reads. Every worker would depend on it, and a read that it missed would falsify a cut where this only delays one.
