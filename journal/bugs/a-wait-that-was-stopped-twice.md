# A move failed the sleep of a job that had been stopped twice

**Found by** a model, in [a run of a job that was stopped again and again](a-borrowed-thread-takes-a-stop-unseen.md). `nanosleep` failed with `EINTR` after a move, with no handler, in three runs of three. It needs no debugger.

**Cause.** After a first stop, a sleep, `poll` or timed `futex` goes on as `restart_syscall`, which means nothing to another kernel. A cut learnt the first call from where the thread slept, and a stopped thread sleeps in none.
A thread that `strace` held at the entry of `restart_syscall` was saved as it was, with the same result.

**Fix.** The cut reads what the kernel keeps for the restart, and tells the calls apart by how that matches their arguments. It waits out the entry.

**Cost.** One read of the kernel's memory for such a thread. As after a first stop, its timeout counts from the first cut that finds it stopped, so the wait can end late.

**Tests.** `TestAWaitThatHasBeenStoppedTwiceOutlastsAMove`, with ten waits, and `TestACutWaitsOutATracedThreadThatIsAboutToRestartACall` fail without their halves of the fix.

## A sleep that `strace -p` has attached to

**Found by** a model as tester. Every checkpoint failed with "is restarting a call" until the sleep ended, before this fix too.

**Cause.** The attach turns the call into `restart_syscall`. A loan switches the thread several times, so the cut did not trust what it had seen of the sleep.

**Fix.** The same reading of the kernel serves any traced thread. `TestATracedThreadThatSleepsInARestartedCallOutlastsAMove` failed before.

## Such waits ended late

With moves, a sleep of 16 s took 19.3 s after `strace -p`, and 19.7 s under plain `strace`. A stopped job's did the same.

**Cause.** The timeout counted from the first cut that found the thread. What a stop has seen of a sleep holds only if the thread has been switched once since, which is never so for a borrowed thread, and a stopped one is in no sleep.

**Fix.** A loan makes that comparison while it is still true, at the debugger's stop. And a call that restarts through the kernel's `restart_block` has its deadline read from there.

**Test.** `TestATracedOrStoppedWaitKeepsItsDeadlineThroughAMove`, with five kinds of wait.

## That fix could end a wait early

That test failed once on a busy host: a wait had ended before its timeout. The cut read the actor's clock first and the time left afterwards, so a stall between the two came off the deadline.
A sleep of 100 ms put there failed the test in the same way. The clock is now read last, and the test passed three times with that sleep. No committed test forces the stall.
