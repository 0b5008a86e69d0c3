# Hiding a cut from system calls

A stop wakes every sleeping thread as a signal would. Once in a while that is what `SIGSTOP` does. Every five seconds, it breaks
programs in three ways. Each has a test that fails when its remedy is taken out.

## Calls that fail

`epoll_wait`, `sigtimedwait`, `semop` and sockets with a timeout return `EINTR`. The tracer changes that result to the kernel's
"restart unless a handler runs".

## Timeouts that start again

A restarted `epoll_wait` waits its whole timeout again, so a 10 s timer never fires under a cut every 5 s. After a restore the
same holds for `poll`, `nanosleep` and `futex`, whose remainder was in the old kernel.

| Option | Verdict |
|---|---|
| Leave the `EINTR` | Event loops cope and stay punctual; simple programs exit. Only reasoned about. |
| Shorten the timeout in its register | The program may use that register again. Only reasoned about. |
| Remember each thread's deadline in the worker | It cannot tell the same call from the next one with the same arguments. Only reasoned about. |
| Put the deadline in the upper half of the call's number | Chosen. |

The kernel reads the low 32 bits of RAX and keeps all 64 for a restart, and the result overwrites them. So the tag lasts exactly
as long as that call, through worker restarts and restores. At the deadline the worker stops that one thread and gives it the
result of a timeout.

The first stop must also know how long the call had already slept, or a timer would be late by up to one interval. The
scheduler shows when the thread last ran, on its processor's clock, and the tracer reads that clock by visiting the processor.
The clock leaves out stolen time, which errs towards late. It could err towards early if the kernel moved a sleeping thread
between processors whose clocks have drifted apart; I have not seen that happen.

**A wrong guess.** I thought the tag would also keep the name of a call that continues through `restart_syscall`. A run under the
race detector restored a `poll` that failed with `EINTR`. Reading the kernel's paths gave three ways to lose the name, and all
are closed: a failed stop that let go without tagging, a stop between the kernel's rewind and the call, and any wakeup without a
handler. For the last, the function that the thread sleeps in (`wchan`) names the call.

## Transfers that end short

A blocked `write` that has moved some bytes returns their count, and so does a long `read` of `/dev/zero`. `dd` then writes a
shorter file. No test of ours or CRIU's showed this; it came from reading the kernel's checks for pending signals, and a new test
confirmed it.

| Option | Verdict |
|---|---|
| Restart the whole call | Repeats written bytes, and starves a long read. Only reasoned about. |
| Stay attached, and add up the result | A dead tracer leaves a wrong count. Only reasoned about. |
| Send the thread to code that transfers the rest and adds up | Chosen. |

That code lies in one page that stays in the process, so a restore needs to know nothing of it.

**Another wrong guess.** I thought a signal would end that code's call as it ends the original. But a call that has moved nothing
yet is restarted under `SA_RESTART`, so CRIU's `fifo_dyn`, which relies on a signal to get out of a long write, hung every time.
Leaving the short count to processes with such a handler fixed that, but let their plain writes end short, and calls with a
vector of buffers had no remedy at all. The code now waits in `ppoll`, which no handler restarts, and then makes the call. That
needs more state than the registers hold:

| Where the state lies | Verdict |
|---|---|
| Below the stack pointer | 1,024 vectors take 16 KiB. One call for each vector would wait for room that the original did not need. Only reasoned about. |
| In the program's own vectors, changed for the time | They may be shared or read-only. Only reasoned about. |
| A record beside the code, which the thread marks free as it leaves | Chosen. |

A second stop rewrites the record, but the count is in a register, so a tracer that dies in between leaves a right, short count.

## A stop that fails

An interrupt cannot be taken back, so a stop that gives up must still wait for its threads, to mend their calls. It waited only for
runnable ones, and for a second. A writer that wakes needs its pipe's lock, and sleeps uninterruptibly while a preempted reader
holds that. It was let go, and its write ended short. This first showed after a restore on demand, and I suspected the escort.

With three runs of that test at once on each pair of processors of a loaded machine, 27 of 107 failed. Waiting also for threads that
are held up in a call which an interrupt would spoil left 3 of 57, at a load of 300 to 500 on 32 processors. I took those for the
limit of a second, without proof, and made it ten. The other threads run meanwhile. Reads and writes of regular files are not waited for.
