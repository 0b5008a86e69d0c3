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

**What is left.** That delay. And a read of a host file causes no wait if its process has ended and was reaped by nobody, as when its parent ignores `SIGCHLD`.

**Test.** `TestACutWaitsForPagesThatTheKernelHasYetToDirty` puts the item to sleep on another volume's page. Without step 3 the restored file has old bytes.
