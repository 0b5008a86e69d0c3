# `wait4` forgot a child's time before a restore

**Problem.** After a move, `time make` reported only the processor time since. The kernel gives a parent the child's own clock, which a restore starts at zero. It was listed as reset, since "the parent is nearly always inside that call at the cut, past any replacement".

**Fix.** The replacement comes after the call. In glibc's `wait4`, which all of its `wait` family but `waitid` uses, each `syscall` is followed by a comparison of 6 bytes. That becomes a call, so a parent that sleeps there at the cut returns through it.
The parent's table has an entry for each child, with the past of all its descendants too, since their own parents' sums die with them. The code adds that to the result. If the child has ended it takes the entry, by a compare-and-swap that fails
if a restore has moved it, and adds it to the sum that `getrusage` and `times` read. A zombie's time is now read at the cut, from its `stat`.

| Option | Verdict |
|---|---|
| Replace the function's entry, as for the clocks | It misses the wait that is under way, which is the usual one. |
| Credit the parent at the restore | `time` would charge it to whichever command is running. |
| Credit a child that was reaped some other way at the next restore | The same. |

**Cost.** The table of a process with children is writable. Each zombie takes one more read of `/proc` in a pause. A descendant that becomes an orphan after the restore is still counted for its old ancestors, up to that restore.

**Test.** `TestReapingAChildCountsItsTimeBeforeARestore`, dynamic and static: a parent that waits through two restores, a second thread that waits, a stop, a zombie, a grandchild and a wait without a result. The zombie's check failed until its time was read.

**Left by that fix.** Go, musl and glibc since 2.41 make the call in a function that all calls share. After it nothing tells which call it was, and the registers need not hold its arguments. The last is from memory of its source; musl was disassembled.
A thread that is found in such a wait could be sent back to its start, to meet a replacement there. That was not tried. `TestKnownAnotherWaitForgetsAChildsTime` shows it. The children's sum in `/proc/PID/stat` lacks this time too.

**On a local cluster,** bash's `time` gave 12.0 s through three moves, for a Python grandchild and a musl program that each used 6 s. A program that reads all its clocks went from workers of 235eed42 to these, and no reading went back.

## Every way of reaping

**Attempt to break it, by a model that had not written the fix.** Sixteen programs on a local cluster reaped children of 0.5 s each, after three moves and a failover. With glibc 2.36, bash, dash, make, Python, Node and Java were right, and a thread in `wait4` could be cancelled.
Go, musl, `waitid`, Debian 13's glibc 2.41 and busybox's `time` gave about 0, as did `/proc/PID/stat`. A static program on musl was not diverted at all: it has no `syscall` function unless it uses one, and its `errno` is no symbol. That is now read from `__errno_location`.
By reading: a second restore between a wait's return and its replacement dropped the entry, a shorter table left old entries behind its end, and the children of a parent that ignores `SIGCHLD` had entries.

**The question has two halves,** and only the smaller needs to see a wait.

1. *The sums* of `getrusage` and `times` need only know that a child has gone. Before they read, they ask for each restored child's processor clock, which exists until it is reaped. That serves every way of reaping. One compare-and-swap on the entry decides who counts it: this, a wait, or the next restore.
   `/proc/PID/stat` does the same in the worker. A gone child's mount is gone too, so a reaper's mount holds its children's time from the start and shows less while they are there. That outlasts a restart of the worker, and the saved state has no new field.
2. *A wait's own result* matters only if it asks for the usage. One routine makes such a call and adds the past. A restore moves into it any thread that it finds in such a wait, whatever code made it. Later calls get there from `wait4` of musl or any glibc, and from Go's function for system calls.

A moved thread must stay in its call, or a signal that came while it was away would no longer fail the wait, and `alarm(5); wait4()` would hang. The way back must survive the restart too, which overwrites the only two free registers.
The kernel restarts a call by going back two bytes, so those two bytes are a jump. Where the library's instruction is followed by a return, the routine calls that very instruction, since musl and glibc 2.41 cancel a thread only there.

| Option | Verdict |
|---|---|
| Send the thread back to the start of its call | It loses that `EINTR`. |
| A seccomp listener, or syscall user dispatch | A listener sees no result. Dispatch turns every call into a signal. Only reasoned about. |
| Ask by `waitid` with `WNOWAIT` whether the child is there | Exact when a pid is used again, but a call that a later filter is likelier to forbid. |
| Replace the entry of `wait4` | It would no longer be a point of cancellation. |
| Drop the first fix for this one | That one also sees a wait that a handler has interrupted, and keeps unwinding whole. It stays as one of three forms. |

**Result.** The same run then gave the right time for Go, musl 1.2.3, glibc 2.41, `waitid` and busybox. The committed test has musl's and glibc 2.41's forms in assembly, and Go. All five of its cases failed without the change.

bash on glibc 2.41 timed `make -j4` with 80 s of work through 120 moves, and gave 80.9 s. `/proc` gave 74.3 s, since each restore rounded each process's ticks down. It now rounds to the nearest; that run was not repeated.
The same programs also went from 235eed42 to these workers. None failed. What a child had used before that release's own restore stays lost.

**Cost.** Reading the children's time makes one system call for each restored child that is still there. A child whose pid is given out again before anyone reads the sum is counted when that process has gone too.
Unwinding stops at the routine, so cancelling a thread there runs no C++ destructors. Handlers of `pthread_cleanup_push` ran.

## `syscall`, and stripped programs

By a third model. The `syscall` function of glibc has a move of five bytes just before its instruction, and from memory so has musl's. In a process with children that becomes a call, which returns at once for any other number.
A stripped static program with children has the last 4 MiB of its code searched for that move, and for the forms of `wait4`; its C library is linked last. Its sums still start afresh.
Four more cases of the test cover these. One is the former known test.

**Open:** a wait that begins after the restore by an instruction of the program's own. `TestKnownAnotherWaitForgetsAChildsTime` now makes one, with its number in a variable. Only the kernel sees every such call.
A seccomp listener could stop the thread and move it into the routine. But the filter is the whole actor's, so each `wait4` for a usage, which Go always asks for, would wait for the worker and [could fail with `EINTR`](a-signal-fails-a-netlink-socket.md). That is worse than the fault.

System call user dispatch, for the program's own code alone, was then tried in a program of 20 lines. It did add the past to such a wait. But each of those calls took 2,718 ns in place of 144, and the first one with all signals blocked killed the program.
Runtimes that make their own calls block signals around each fork, so it was dropped.

A fourth model tried to watch the child instead, in a program of 15 lines. Nobody can reap a traced zombie before its tracer has. So the tracer first seizes the parent, follows its calls up to the one that reaps the child, and adds the past to that result.
That was right for a wait that began before the exit and for one after it, and needs no knowledge of the parent's code. But a traced process is woken by signals that it ignores: in both runs the child's `epoll_wait` failed at a `SIGCHLD`.
Every restored child would be traced for life, and would have to be handed to each pause and to any debugger. It was dropped.

## What these fixes add to a pause and a restore

Two local clusters took turns on 8 shared cores: 235eed42, and main with all the fixes of clocks and whatever else had landed. These are medians of 21 checkpoints and of 9 resumptions.

| Actor | Pause before, after (ms) | `stet resume` before, after (ms) |
|---|---|---|
| `sleep` | 1.12, 1.07 | 217, 214 |
| Python with 512 MiB | 1.77, 1.80 | 335, 291 |
| Node | 2.98, 3.33 | 237, 260 |
| Java | 6.13, 5.98 | 239, 243 |
| 101 shells and sleepers | 4.17, 4.23 | 455, 572 |
| 500 zombies | 7.77, 11.89 | 989, 997 |

The twelve reads of `/proc/sys` do not show, and a zombie adds 8 µs to a pause. Single resumptions varied by a factor of two, so the restore's step for processor time was timed by itself.
All of it, with what the release did too, takes 0.5 ms for Python, 1.2 ms for Java and 25 ms for the 101 processes. So it explains at most a fifth of their difference.
