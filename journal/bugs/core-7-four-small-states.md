# core-7: a move changed four small states

Found by an independent tester of the core.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A timer's pending signal was delivered after `timer_delete`, and killed the process | It came back as a plain signal | The timer is set for its last expiry, and sends it again in its turn. A signal that was already void at the cut, which also came back, is dropped | `TestState/fired_timers` |
| A listening socket's file lost its ACL | Only `user.` attributes were saved, and none of a socket | ACLs are saved with the actor's ids for every inode that is made anew: also a removed directory, a file from `O_TMPFILE` and a memfd. One that the new inode has from its directory is taken away | `acls_of_new_inodes` |
| A memfd lost what `fallocate` had set aside | A seek takes those pages for holes | If the block count shows any, `cachestat` finds them, and init sets them aside again | `reserved_pages_of_a_memfd` |
| A pipe with only a writer lost its bytes | `/dev/fd` can open a reader | They are read from the kernel's memory, also for a FIFO. A reader of the worker's would wake the writers at each cut | `pipes_without_readers` |

The last three are in `TestWhatACutAcceptsOfDescriptorsIsRestored`. Each test failed without its fix.

**Cost.** A restore waits 50 µs for each such timer. A generation with such an ACL needs format 4, since the release before would set it with the host's ids or not at all. That release restores the other three as it did.

**Left.** Only a time in the past makes a timer send at once and keep its rhythm. So a repeating one for a span on the wall clock becomes one for a time on it, and one on processor time gets a new phase (`TestKnownAFiredTimerOnProcessorTimeGetsANewPhase`).
Reserved pages that have gone to swap are not found.

**Attempt to break it,** by an independent tester. 72 timers on six clocks, single and repeating, for threads and processes, with signals that were often pending, went through 15 restores and six failovers, also under a seccomp filter and in a stopped job. None fell silent or fired twice. 45 sockets, `O_TMPFILE` files and removed directories on five file systems kept their modes, owners, times and ACLs. Seven pipes without readers kept their bytes, also full ones and those that `splice` and `vmsplice` had filled. A memfd of 1 GiB that was set aside and half written kept its blocks. Nothing was found.

**Attempt at the phase,** with a small program on Linux 7.3. The last expiry lies before the zero of the new clock, and each way to name it failed:

| Setting | Result |
|---|---|
| A negative time | `EINVAL` |
| A time that would wrap round to it | No signal |
| Fire at once, then set the right time | The signal is void |
| Fire at once, with the time left as the interval | The next expiry is right, and all later ones are wrong |

What remains is a plain signal beside a timer with the right phase, which is the first bug above. A next expiry that is late by less than one interval does less harm.

**The phase is defined.** While its signal is pending the kernel holds a timer's last expiry *e*, and adds the interval *I* when the signal is taken. With *L* left, *e* must be the clock less *I* − *L*, and at least 1 ns. A restored clock is near 0, and no call sets it.
So the only way is to burn *I* − *L* of processor time in the restore, which has no bound. The next expiry is one interval after the restore, and never early. The known test became `TestState/pending_processor_timer`.
