# Stops in the middle of a call

**Problem.** With gdb at `catch fork`, every checkpoint failed for as long as its user waited, and a drain timed out. So did `catch exec`, `catch vfork`, and a parent that `detach-on-fork off` holds.
A pause [borrows a traced thread](threads-that-cannot-stop.md) and leads it back to its stop. These stops lie inside a call that has had its effect.

A debugger can learn four things at one: the wait status, the siginfo, the registers, and the message, which is the child's id.

| Option | Verdict |
|---|---|
| Leave the thread at its stop, and read it from the kernel | Exact for checkpoints. But a process that takes no call cannot have its writes tracked, and a restore needs something else anyway. Chosen only for the parent of a `vfork`, whose child makes the calls. |
| Make the fork again | The child's id is taken. To kill the child first breaks gdb's open `/proc/PID/mem`. |
| A seccomp stop, whose message a filter chooses | That has 16 bits, so it would work until an actor's ids grow. Its call is also made on resumption. |
| Have the worker answer `PTRACE_GETEVENTMSG` | Exact. But every fork under every debugger would wait for the worker, and could fail with `EINTR`. |
| A stand-in, once the debugger has dealt with the event | Chosen. |

All but the chosen ones were only reasoned about.

## The stand-in

The debugger leads the thread to the end of its call, which gives the result. It gets the thread back at the entry of an emulated call (`PTRACE_SYSEMU`), with the event's siginfo and registers, and the result in `RAX`.
That behaves as the event's stop does: no call is made on resumption, and `PTRACE_SYSCALL` stops at the exit. The saved form is that of any emulated entry, with a siginfo.

The status and the message are lost, and the kernel does not record whether the message was read. So a thread is taken only if the debugger has waited for the stop and for the new child's first, the stop has lasted 100 ms, and all the debugger's threads sleep.
That also leaves `strace` as it was: its events pass, and a cut waits them out. **Open:** a debugger that does all that and asks only later gets 1 (`TestKnownACutTakesAnEventsMessageAway`).

Two traps. At an exec's stop the kernel still has the old program's `rseq` address. And after a call by `print f()`, gdb puts the event's siginfo back at a signal's stop, which only the lack of a message tells from the event.

## A `vfork`

Its parent cannot stop again before the child executes, so it is not borrowed. It is saved as an untraced one is, and a restore has it wait on a futex in a page of its own.
gdb takes all breakpoints out until `PTRACE_EVENT_VFORK_DONE`, so that page then makes the event for real: it calls `vfork` for an untraced thread, which exits at once.
After a restore, `next` at `catch vfork` therefore stops in that page; `continue` and `finish` work. `strace` shows the `vfork`'s result early, and the page's calls.

## What stays refused

- **The stop at an exit.** The thread dies at the detach, so it cannot be borrowed, and it has no child to speak for it. gdb does not ask for that event, and `strace` passes it on at once. `catch syscall exit_group` is an entry, and is saved. `TestKnownAThreadAtItsExitEventIsNotSaved` shows it.
- **An event that the debugger has yet to wait for,** as while `strace` itself is stopped. No other stop has that status.

## Found on the way

gdb remembers the inode number of its own mount namespace, and a restore changes that. It then takes its program for one in a container, tries `setns`, and cannot open a new executable.
It puts its old breakpoints into the new program, which crashed in both tries. That needs no event stop, and `set sysroot /` avoids it. The kernel gives out the lowest free number, and no call chooses one. `TestKnownARestoredGDBCannotOpenANewExecutable` shows it.

**Tests.** `TestAThreadThatItsDebuggerHoldsAtAnEventIsSaved` and `TestGDBKeepsItsCatchpointsThroughMoves`.

## Attempt to break it

A model that had not written it found no wrong answer. Each program also ran without checkpoints, and the outputs were compared.

| Program | Through | Result |
|---|---|---|
| `strace -f` of a shell's loop of forks, of Python's threads with subprocesses, and of a job that is stopped and continued beside slow `vfork`s | Over 140 generations and 21 to 30 moves each; again with 4 deaths of the host | The same output. The trace has the calls of the `vfork`'s page |
| `strace --seccomp-bpf`, and `strace` into a slow pipe | 15 and 8 moves | The right output |
| gdb at catchpoints, then `stepi`, `finish`, `next`, a call, `catch syscall`, a watchpoint, `signal`, `detach`, `kill`, or following the child | Checkpoints alone, and moves | The same, but for steps in that page. A restored gdb warns of "different PID namespaces" at its next `run` |
| Paths of 4,080 to 4,103 bytes and of 250 kB, after a rename, as a root, in `/tmp`, `/dev/shm` and a sandbox; self-connected sockets of both families, with urgent data or shut down | A checkpoint and 2 moves | Whole. A long path that is mapped, deleted, a FIFO or a socket is refused by name |

gdb with `schedule-multiple` hung without any checkpoint, so that comparison says nothing.
`TestAnActorThatCannotBeSavedLeavesTheBufferToItsNeighbours` still fails without the stage's eviction, now that its refusal is an eventfd's `O_PATH`.
