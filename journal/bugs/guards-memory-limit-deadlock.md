# A memory limit around a worker could deadlock the machine

It was seen once, and **was not reproduced**: it hangs the whole machine. All of this comes from the kernel's source and manual.

**Cause.** In `shrink_folio_list`, reclaim for a cgroup of version 1 waits for a page that is being written, if the caller may enter file systems. Under a limit that covers the worker and its actors,
the block server's own `pwrite` reclaims, meets a page of its volume, and waits for itself. Version 2 and the machine's own reclaim do not wait there.

**Fix.** Every thread of a block server sets `PR_SET_IO_FLUSHER`, which is made for this: its allocations then never enter a file system. It also asks to be the last that is killed for memory.

Both need `CAP_SYS_RESOURCE`, which the packaged unit has. Without it, under a limit of version 1 that is below the machine's memory, a worker and `stet up` refuse to start. `STET_UNDER_MEMORY_LIMIT=1` overrides that, for a container whose limit its user cannot change.

**Cost.** Such a worker used to run until it met the limit. If the limit cannot be read, it starts.

**What is left.** A limit that is set while the worker runs is not noticed.
Moving the server out of the limited group would cure that too, but would escape a limit that the operator has set. The worker itself has no protection from the killer.

**Test.** `TestAServerNeverWaitsForWritebackToGetMemory` reads the threads' flags. The machine at hand lacked the capability, so **it has only ever been skipped**. With another `prctl` in its place, the call for all threads worked.
`TestOnlyALegacyLimitThatCanBeReachedCounts` and `TestOnlyALimitWithoutProtectionIsRefused` check the decision on made-up files and values. No worker was started under a limit.

**Attempt to break it.** A second look was by reading alone. The flag is set before the server does any work, the build has no cgo, which would refuse the call, and the worker's unit keeps the capability.
One cycle may remain even with it. Writeback on a volume that is still being fetched can need a block from the worker, whose own allocations may wait for that writeback. That was not tried.

## The capability is not enough, and a limit can come later

This replaces what is said above of when a worker refuses.

**The test has now run,** in an emulated guest with Linux 6.12 and all capabilities, and passed.

**The second cycle** is real by reading. A volume's writes queue behind its reads, a read can wait for the worker to fetch a block, and the worker's allocations can wait for those writes. It was not reproduced.
Giving the worker the flag too would pass it to every process that it starts, and would still leave out a store under the same limit. So a limit of version 1 is now refused with or without the capability. The flag stays, for those who accept the risk.

**A later limit.** The worker reads the limit each second. One that appears is a [fault](worker-disk-hangs.md): the worker gets no actors, and its own are moved with no loss. They stay if nothing else fits, as to end them would be a certain loss for a possible one.
A worker that finds actors in its directory starts in spite of a limit, so that they are moved and not lost. A limit that is set below the present use can still hang the machine before the next look; nothing in a process can prevent that.

`TestAFailingDiskAndANewLimitAreFaults` and the simulator's `TestAnyOtherFaultDrainsAWorkerWithoutLoss` use stand-ins. No worker was run under a limit.

**No look can be soon enough.** The kernel reclaims inside the write that lowers the limit, and from then on in each allocation, the worker's own included. Only a block server outside that group would escape, which defeats the operator's limit and leaves the second cycle. `TestKnownANewMemoryLimitIsSeenOnlyAtTheNextLook` shows only the gap, and not the hang.
