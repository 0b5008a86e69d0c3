# Start times, processor time and timers

**Problem.** Java compares a child's start time in `/proc/PID/stat` before it signals it, so after a move it could not kill its child. Processor-time
clocks went back to zero, so Node reported a negative usage. A timer for a time on the wall clock fired late by the time away.
The kernel has no call that sets a start time or a task's processor time.

| Option | Verdict |
|---|---|
| A time namespace | It shifts all start times by one offset, and every restored process starts at the same moment. It has no offset for processor time. |
| BPF programs on the exit of those calls, which rewrite the result | The cheapest and most complete. The kernel that we test on refuses to attach them. |
| A seccomp notification for each reading | The filter would cover every program in the actor. A signal during the wait makes `clock_gettime` fail with `EINTR`, and readings stall while the worker restarts. Only reasoned about. |
| A static file over `stat` | It would show a dead process as running. Only reasoned about. |
| A BPF iterator, mounted over `stat` | It needs no server, but must compute all 52 fields, and cannot seek. Only reasoned about. |
| A FUSE file over `stat` | Chosen for start times. |
| Replace the C library's functions in the restored process | Chosen for processor time. |

## Start times

Only restored processes get the mount, and the kernel removes it with the process. The worker reads the real line and changes one field. A file's inode number holds
its pid and start time, so neither the server nor the next cut keeps any state. Init holds the connection: while the worker restarts, reads wait.
A read from Python took 0.5 ms against 0.02 ms, at a load of over 100.
The sandbox's clock offset is a whole number of ticks, or a start time converted from the host's would be off by one at random.

## Processor time

`clock_gettime`, `getrusage` and `times` jump to replacements that add a table's entry for the process, thread or children. A fork's child is not in the table, so it starts from zero.
Other clocks go straight on to the vDSO. A thread that spins on its clock is nearly always cut between the system call and the addition, so the table counts restores,
and a call that sees the count change starts again.

At first every process was changed. Tests of memory then failed: a restored family took 16 KiB more for each process, and its library no longer equalled the saved one.
Now only a process whose code imports one of those functions is. A static program's own copy of the library is found by its symbol table. It may lack `syscall`, through which the
replacements set `errno`, so they then write that variable themselves.

The file over `/proc/PID/stat` adds the time of earlier hosts too. The four sums lie in attributes that the kernel keeps for that file, so a restarted worker still needs no state.

| What still starts afresh | Why |
|---|---|
| Go, and a stripped static program | They make the call in place, where no symbol names it. The kernel has no hook on a call's result but BPF, which it refused, and a tracer, which would stop each call. Searching their code for the instruction was only reasoned about: a wrong match corrupts a program. |
| A child's time in `wait4`, and so in its parent's sum | The parent is nearly always inside that call at the cut, past any replacement, and a seccomp listener cannot reap for it. Crediting the parent at the restore was only reasoned about: `time` would charge it to whichever child ends next. This undercounts, and nothing goes back. |
| `/proc/PID/task/TID/stat`, and a zombie | It would take a mount for each thread; a zombie's times are not read. |

## Timers and clocks

`timer_gettime` does not tell a timer for a time on the wall clock from one for a span on it, and `timeout` uses the second. The kernel's clock base for the timer does.
All other timers are set as deadlines on the actor's own clocks, so it does not matter how long a restore takes or a frozen copy waits. Those clocks cannot be set at the thaw:
the kernel fixes a time namespace's offsets once a task is in it, and only a process of one thread can enter another.

`CLOCK_BOOTTIME` now counts the time away, as on a suspended machine. Otherwise the time of the boot moves, and with it what `ps` shows as a start time.
