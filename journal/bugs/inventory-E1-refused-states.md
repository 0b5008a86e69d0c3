# inventory E1: some ordinary states are refused

**Open:** `TestKnownSomeOrdinaryStatesAreNotSaved`. An actor in a refused state runs on unsaved and cannot be moved. The error names the state, and the manual [lists them](../../docs/fidelity.md#refused-by-name). The sections below are those that ordinary programs reached, and that are now saved or unavailable.

## The one that stays refused

- A traced thread whose real, effective and saved ids differ, and that lacks the capabilities to set them. The kernel lets no debugger without `CAP_SYS_PTRACE` attach to it, and once it had made them the same it could never have the others again.

A second tester, a model, read that case again and built nothing. `PTRACE_TRACEME` makes no check of ids, so it could give such a thread back where the debugger is its parent and has not seized it. That leaves out `strace`, and every further thread and child.

It cannot be made unavailable either: a program that is refused a change of user ends, and does not fall back.

**Who gets there.** `su`, `runuser`, `chroot --userspec`, `setpriv` and Python's `subprocess` set all three ids. A set-id program gains none under a debugger without `CAP_SYS_PTRACE`, unless the process that executes it has `CAP_SETUID` (`security/commoncap.c`).
`TestTracedProgramsThatChangeTheirUserAreSaved` moves all of those under `strace -f`.

The guess that no stock program gets there was wrong. `setpriv` keeps its capabilities until it executes, so the test's first version, in which it ran the set-id shells itself, was refused. With `env` in between it is saved.
So it takes a debugger, such a launcher and a set-id program that does not give root, or a program that keeps two users by its own calls. The manual names it.
`TestATracedProcessThatKeepsTwoUsersAndNoCapabilityIsRefused` checks that the refusal has its name, the process is unharmed, and it is saved once its ids agree.

**The row was removed for that, and is back.** A model that had not made the change checked it. The two new tests are sound, but they expect the refusal that the known test called a fault, and nothing proves that it must stay.
`PTRACE_TRACEME` could restore the very program of that test, as said above. The row also stood for every other refused state, and rarity is no proof. On a local cluster each of these left its actor unsaved:

- `strace setpriv --ruid 1 --euid 2 sleep 100`, which the known test now follows.
- `strace -f setpriv --reuid 1000 --regid 1000 --clear-groups ssh-agent -D`.
- gdb at its prompt after `catch fork` has fired, and a TCP socket that is connected to itself. [The first](../stops-in-the-middle-of-a-call.md) and [the second](self-connected-sockets-and-long-paths.md) have since been saved.

For what stays refused, [a forced stop keeps the files](a-forced-drain-lost-the-files-of-a-refused-actor.md).

## A stopped job under `strace`

**Cause.** After Ctrl-Z, `strace` waits for the job with `PTRACE_LISTEN`. Such a thread takes no request, so every cut failed until the job was continued.

**Fix.** The debugger interrupts it, lends it as any other, and listens again afterwards. If a `SIGCONT` has come meanwhile, it gets a stop that says so. The request is saved in the field that names how a thread was resumed, so the format is as it was.

**Test.** `TestAStoppedJobUnderStraceIsSaved` failed before. A job of two threads that was stopped and continued every few milliseconds went through 450 cuts and 30 moves, and never ran while stopped or stayed stopped.

## Unread status in packet mode

**Cause.** A cut reads a terminal's queues and refills them. The first read would take the status, and a refill's changes of modes add to it. So a master that was not reading kept its actor unsaved.

**Fix.** Such a terminal is copied from the kernel's memory, with `ctrl.pktstatus`. That copy now also tells the two kinds of suspended output apart, by `flow.tco_stopped`. A restore fills the queues, starts packet mode, and causes each bit: a flush, a change of flow control, a stop.
A flush would lose what was queued after it, so then it comes first, and the refill adds `TIOCPKT_DOSTOP`. A stop that had been read is also told again beside other bits. Both are true, and no call clears one bit alone.
A first version lost the status beside over 4,095 bytes of output, whose refill reads from the master. Python on a local cluster showed that, in three of four restores, and the first test did not. That reading now comes before packet mode.
The last release passes over the field, and loses the status; it would have lost all since the status appeared.

**Tests.** `TestKinds/unread_status` compares thirteen terminals with twins whose status was read at once. `TestUnreadStatusIsSeenAndLeft` replaces the test of the refusal, which it keeps for a kernel without BTF.

## `O_PATH` descriptors of pipes and sockets

**Fix.** One is saved as a reference to a description of the same inode, and opened through `/proc/self/fd`. If nothing has the inode open, the restore makes one with its mode and owner, and closes it.
A stand-in that the last release could open would have been another file there, without a word. So it is a new kind, which a cut writes once the cluster has version 5.

**Tests.** `TestKinds/handles` and `TestNoHandleIsSavedWhileANodeCouldNotRestoreIt`.

## A debugger that is itself traced

**Options.** Saving it means borrowing the inner debugger first, and giving it back only after its own threads have been resumed, also in a restore. The last release could not restore such a generation, so it would need a gate. That was only reasoned about.
Under `strace -f gdb`, Linux already refuses gdb its child with `EPERM`, since strace has it. So programs know that answer.

**Fix.** The turnstile, which sees every attach, answers `EPERM` if the tracing thread is traced or the target traces any. A tracer on the host does not count. No other way leads to the state, since a tracer that follows a fork gets a child which traces nothing.

**Cost.** Three reads of the kernel for each attach. `strace gdb` and `gdb gdb` cannot start their programs. An actor that is in that state already, or was started before the turnstile existed, is still refused by name.

**Test.** `TestNoDebuggerBecomesTraced` has the four ways in, and a checkpoint after each.

## Threads that share a second descriptor table

**Cause.** A restore made every thread with its process's table, and could only have one leave that.

**Fix.** A table lists its threads, and each is cloned from one that has its table and its directories already. The pairs of those that threads hold form no cycle, so there is always an order for that. A child process that shares such a table is forked from its parent thread, as before.
A thread that shares one with any other process is still refused.

**Tests.** `TestASecondDescriptorTableStaysShared` failed without it. Three tests used this state as their refusal: `TestState/refusals` now has the one that is left, `TestRefusalsNameTheirCause` keeps its other, and `TestStateThatCannotBeSavedShowsEverywhereUntilItGoes` has a socket that is connected to itself.

## A traced thread whose ids differ

**Cause.** No debugger without `CAP_SYS_PTRACE` can attach again to a thread whose real, effective and saved ids differ, as after `seteuid` or in `sudo`.

**Fix.** The thread makes them the same before the attach, and root's if one is, so that it keeps its capabilities. Its debugger then leads it through the calls that give back its ids, those for files, its effective capabilities, its parent death signal and its dumpability. The worker compares the result, and kills the actor for a restore if it differs.

**Cost.** Six more calls of the thread's before the attach and eight after it, in each pause.

**Test.** `TestATracedProcessWhoseIDsDifferIsSaved` failed without it.

## A thread with its own descriptor table

**Cause.** Package `fds` knew tables only by process. And a stop looked up such a thread's descriptor in its process's table, so even a refused cut could shorten its write.

**Fix.** The thread stands in as a process, for its table's capture and restore and for what a stop asks about its call. At a restore it leaves its process's table with `CLOSE_RANGE_UNSHARE`.

**Cost.** Such a generation needs format 4. The cut waits while any thread of that process is in a `vfork`.

**Tests.** `TestAThreadKeepsItsOwnDescriptorTable`. Its write was short in a first version that changed only `fds`. Python with five such threads, each with a lock, a TCP connection, an epoll instance and an open `fdinfo` file, ran through 60 cuts and 12 failovers. Three tests used this state as their example of a refusal. Their thread now starts a second, and they check what they did before.

**Attempt to break it,** by someone who did not write it. Such a thread that had also called `chroot` was restored with the wrong root: the restore opened the directory in the process's table, and entered whatever the thread had under that number. It now opens it in the thread's. The story `root` failed without that.

These held: 100 such threads, each with a lock, an epoll instance and a forked child, also when the first thread has left the table or has ended (the stories `crowd`, `first_apart` and `first_ended`, with 16); one that slept through cuts with a TCP connection, a terminal, inotify, `flock` and a removed file, and then executed a program; and one that was a debugger. The three changed tests still demand a refusal by name, and all that they did afterwards.

## A traced process with other credentials

**Cause.** A pause borrows the thread, and its debugger attaches again. The kernel refuses that once the thread has changed its user or is undumpable.

**Fix.** For the attach the debugger takes on the thread's ids as its real ones. Its effective ids stay, and so do its capabilities, its dumpability and its parent death signal. The worker makes the thread dumpable just before, and the debugger leads it through the `prctl` that undoes that. The stop tries the ids on first, and refuses by name what would not work. It now checks again once the thread has stopped: one that changed its user on the way used to get the actor killed and restored.

**Cost.** Such a generation needs format 4. Each traced thread costs two more calls in a pause. The thread is dumpable for a moment, in which the rest of the actor is stopped unless that stop was given up. A dumpability of 2 becomes 0, as at a restore.

**Tests.** `TestATracedProcessWithOtherCredentialsIsSaved` and `TestATracedProcessWithOtherCredentialsNeedsFormat4` failed without it. `TestATracedProcessThatCouldNotBeGivenBackIsRefused` holds the refusal. Python under `strace -f`, with and without `--seccomp-bpf`, whose children kept changing their user among threads, ran through 300 cuts, 30 failovers and 150 cuts with a deadline of a few milliseconds. No cut was refused, no process found itself dumpable, and no trace showed a call of the pause's.

**Attempt to break it,** by someone who did not write it. It held. Under `strace -f`, three threads of another user's process asked every millisecond whether it was dumpable, through 60 kills of the worker and 17 of its tracing process at random moments. It never was, and its debugger kept its own real user id. The kills were not aimed at that moment, but it lies within the time in which either death kills the whole actor, which is then restored. Only in a stop that was given up can another thread run then, and a child that it forks just then would stay dumpable. That was not forced.

## A traced process with a seccomp filter

**Cause.** The loop in which a borrowed thread waits, and the calls that lead it back to its stop, would have met its filter. And the stop that a filter asks for could not be made again.

**Fix.** The filters are read from the kernel and run on each such call first. The loop spins if `pause` is not allowed, a call that has begun becomes one that the filter bears, and an exit stop is made with `PTRACE_SYSEMU`. A filter's stop is made again by repeating the program's own call, which also hides the restart of a call that the debugger has let pass.

**Cost.** Such a generation needs format 4.

**Tests.** `TestATracedProcessWithASeccompFilterIsSaved` and `TestStraceWithASeccompFilterFollowsAShellThroughMoves`.

**Not done.** A stop at a fork, an exec or an exit, AMX, and families like `session02` were not tried.

**Attempt to break it.** A Python program with threads in large writes, `MSG_WAITALL`, `epoll` and sleeps ran through 60 cuts and 6 failovers under plain `strace -f`, and under `--seccomp-bpf` with four choices of calls. No transfer was short, no wait ended early, and no trace showed a restart or a stray signal.

**Attempt to break it,** by an independent tester: both new states held. Three pairs of threads with second tables wrote, polled and accepted through 367 generations and six moves. Python under `strace -f` kept changing its effective ids, and had the same ids, capabilities, dumpability and parent death signal through 121 generations and five moves.
The three changed tests are as strict: each still has a cut refused by name, and the state that they dropped is now saved and tested.
