# Threads that the worker cannot seize or stop

**Problem.** Two ordinary things kept an actor unsaved for as long as they lasted. A thread has one tracer, so one under `strace` or `gdb`
cannot be seized. And the parent of a `vfork` cannot stop until its child executes, which a `posix_spawn` that opens a FIFO puts off without end.
The failed attempts at the second also froze the actor for 23 of 31 s.

## A traced thread

| Option | Verdict |
|---|---|
| The worker is every thread's real tracer, and emulates `ptrace` and `wait` | Each request of a debugger would cross the worker, and stall while that restarts. Only reasoned about. |
| Leave it with its debugger, and read everything from the kernel's memory | Safe against a crash. But nothing can be called in it, so its writes cannot be tracked and each pause copies all its memory. A restore needs the code below anyway. Only reasoned about. |
| The cgroup freezer | It interrupts calls in front of the debugger, and the fence owns it. Only reasoned about. |
| Borrow it for each pause | Chosen. |

The stop holds the debugger first, and has it make the calls: interrupt the thread if it runs, read its registers, point it at a loop in the vDSO's
tail, and detach. The worker seizes it there, and it is a thread like any other. To give it back, the debugger attaches and leads it to the stop that it was in:
a trap, a signal's delivery, or the entry or exit of a call. A restore ends with the same code, so every cut tests that path.
The kernel's memory tells what no request does: the options, whether it was seized, how it was resumed, and whether the debugger has waited for the stop.

A thread that sleeps in a call under `PTRACE_SYSCALL` needs care. Interrupting it makes an exit stop, and restarting it an entry stop, and `strace`
would print both. It is given back at the entry of the restarted call and resumed from there, so the debugger sees one entry and one exit.

Stops for events (a fork, an exec, an exit) lie in the middle of a call and cannot be made again. A tracer handles them in microseconds, so the cut is retried. Those that gdb holds [got stand-ins later](stops-in-the-middle-of-a-call.md).

**The price.** Only the worker can give a thread back. If it is killed in the few milliseconds of such a pause, `stet-tracer` kills the actor, which is
then restored from its last generation. An actor that ran on with its debugger detached would be wrong without anyone knowing.

## A waiting `vfork`

While its child is stopped, the parent is as still as a stopped thread. Its registers, signal actions, limits and queues are read from the kernel's
memory. What the child inherits and has no reason to change is taken from the child, and the cut waits if their credentials differ.

A restore cannot use a real `vfork`: the parent would block before it had its state. But the kernel clears and wakes a thread's `set_tid_address` word at
exec as well as at exit. So the restored parent waits on that futex with all signals blocked, in a page of code of its own, which later cuts save like any other.

## Failed cuts

A routine cut now waits until failed attempts have taken no more than 1% of the actor's time, after a first 250 ms. My first version made every cut wait.
One slow failure on a loaded host then refused moves and requested checkpoints for minutes, with an error that was no longer true.

32-bit programs, `mq_notify` and system call user dispatch were made to fail at once instead. Every 32-bit call used to answer `ENOSYS`, `exit` too, so such a program spun for ever.
