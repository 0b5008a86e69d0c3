# A cut that leaves sleeping threads alone

**Problem.** The promise is a pause under 100 ms, and an actor may have 4,096 tasks. On 8 idle cores 4,000 sleeping threads paused for 182 ms and 1,200 sleeping
processes for 248 ms. No tuning could mend that. A C program that does nothing but seize, interrupt, wait for, read and detach 4,000 threads
takes 100 ms with one tracer, and 65 to 70 ms with four or eight: each thread is woken twice, and each wake costs 6 to 10 µs.

## Options

| Option | Verdict |
|---|---|
| More tracers, or the freezer | Both still wake every thread twice. The first is the figure above; the second was only reasoned about. |
| Stop and read sleepers early, and release them last | Whoever needs one of them is paused all that time. Only reasoned about. |
| Keep sleepers traced between cuts, with a trap at the end of their call | It holds the program, but the call itself still ends and takes its data. Every wake would pass through the tracer. Only reasoned about. |
| Reuse a thread's last record while its tag lasts | A thread that has run once since, as each does that wakes every second, must be stopped again. Only reasoned about. |
| **Read a sleeper from the kernel's memory, and check afterwards that it has not run** | Chosen. It needs no history, and the program is not touched. |

## How it is made sure

- **What is read.** The registers are on the thread's kernel stack, and the vector registers where the last switch saved them. Only calls that have
  had no effect while they sleep qualify: not a write, nor a read that waits for a count. The timeout is the queued timer on that stack, which is exact,
  where the old estimate from scheduler clocks was not.
- **That it has not run.** Its state and its counts of switches are read before the pause, once all others have stopped, and after everything has been captured.
  [Counters were rejected before](resting-actors.md), because a thread runs once after each stop. One that is never stopped does not.
- **That it can do no harm if it runs.** A wake only spoils the cut, except while a queue is emptied for a moment. Those steps all go through the
  [shield](shielding-errands.md), which refuses unless every sleeper can be woken only by a thread of the tree, and [has no timeout at all](bugs/a-sleeper-that-wakes-in-a-pause.md#no-margin-of-time).
- **What others do to it.** Limits, priorities, blocked signals, its group, its pages and the names of its files change without a wake. None of those is remembered
  by whether it has run: each is read, or [recalled by the kernel's fields](cheap-cuts.md).
- **The cross-check.** In the generator and the engine's tests, every other cut then stops the sleepers, asks them everything, and compares.
  It found that `sigsuspend` marks its saved mask only as it wakes, where `ppoll` does so before it sleeps. At first it found nothing in most threads,
  since stopping them counted as a wake, which hid the difference behind a retry.

## Sleepers that a packet can wake

Up to 32 of them are simply stopped. More are left alone, and the worker holds back what it relays to the actor for the length of the pause. If one wakes all the same,
the next 16 cuts stop them all. That leaves the case of thousands of threads that are woken all the time by something which the worker does not carry.

## The first cut

A new thread must be asked for its settings, and a new process for a userfaultfd. That took 430 ms for 1,200 processes. They are now met in brief stops of 48 processes
or 256 threads, which leave the rest alone.

## A fault that was found on the way

A freeze between the injected calls that open and close the userfaultfd left it in the program, and every later cut was refused for it. The worker's death could do the same.
No program can make one, so it is now saved as an idle eventfd.

## Ignored signals

A test of sleepers once saw `sigtimedwait` fail with `EINTR`. The kernel drops an ignored signal only if the thread that it is addressed to is not traced. So a child's exit during a stop woke
a sibling of its stopped parent. A program that reaps children without end showed that in 4 runs of 4, and in 8 of 8 with every thread stopped: the old order had the same gap, between one seize and the next.
Threads in calls that any wake makes fail now stop before their siblings, go on after them, and are not left alone beside a stopped parent. With an order that went only by the call, 3 of 70 runs of 30 cuts still failed, since a thread
on its way back into its call looked like any other. A stop that is given up still releases in any order.

## A tree that sleeps is not stopped at all

For a small actor the stop itself was a third of the cut, with a second stop to end each timed wait. If every thread will sleep for twice the last pause, none is stopped, and the tracer process is not called.
A quiet Node program's checkpoint went from 27 to 16 ms of processor time, and a Python program's from 21 to 16; the first figure of each pair was taken under a profiler, on another machine.

## Results, and what is left

[The manual](../docs/performance.md#pauses) has the slower run of each shape. An earlier run on the same kind of machine was up to twice as quick at p99, and kept every shape that sleeps or ticks under 100 ms.

- **Threads that keep waking must still be stopped,** at 25 to 50 µs each. With 200 wakes a second by timerfds, which the worker cannot hold back, 1,200 processes took 98 / 114 ms and 4,090 threads with 8,180 descriptors 210 / 407.
  The bare ptrace calls for that many threads take 65 ms, so no tuning will bring those under the promise. A hold that does not wake a thread would: a queue on the actor's link, or a processor that a real-time thread keeps to itself. Neither was built.
- **The promise checker** ran `blip` beside 32 spinners on 8 cores, at a load of 75 to 85 with its own four workers. It failed promise 4, with a p99 of 130 ms for the gap that actors see, which includes their wait for a processor.
  The workers' own stops reached 100 ms eight times in those 6 minutes; the two that were looked at waited for the volume's flush. The run has no control, so it does not show how much of that gap the cuts caused.
- **A lone hot agent** is slowed by 35% on 8 cores, against 24% in the last release, whose checkpoints of it were three times as old. Write faults are the likely cause, and only a longer cadence would lessen those. That was not profiled or tried.
