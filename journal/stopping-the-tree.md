# Stopping a tree that never rests

A cut needs every thread stopped, with no fork, exec or exit half done, and the worker's death must release them all.

Figures are from Linux 7.3 in a 32-core virtual machine that was shared, with a load average between 40 and 200.

## Method

| Option | Verdict |
|---|---|
| The cgroup freezer | A dead worker leaves the actor frozen, and the fence owns that switch. Only reasoned about. |
| ptrace, following every fork and clone | Adds stops in the middle of calls, for threads that the next listing finds anyway. Only reasoned about. |
| ptrace, listing until nothing is new | Chosen. |

Threads are listed while they run; the pause begins when the first is seized and interrupted. Then each round reads the status and children
of the stopped threads. The tree is at rest when a round that began with everything stopped finds nothing new. A new zombie counts
as new, because its orphans may have moved during the round.

| Obstacle | Answer |
|---|---|
| A vfork parent cannot stop until its child executes | Let that child go, and find it again once the parent has stopped. |
| An exec waits for its killed threads to be reaped, while a seize waits for the exec | Another goroutine reaps meanwhile. |
| An exec by a later thread takes over the leader's id | Seen as a change of tracer; the attempt starts again. |
| A listed id is reused by a stranger before the seize | Compare pid namespaces before and after it. With 32,768 pids and three thread bombs on the host, stops failed on threads that other tracers held. |
| A leader exits before its threads, and never reports | Seen in its status. |
| A `SIGSTOP` or `SIGCONT` takes effect during an injected call | The parent may have been read already; the attempt starts again. |
| A thread waits for a processor, or is blocked in the kernel | Let go after 50 ms. After seven such failures in a row the limit doubles each time, up to 1.6 s, until a cut succeeds. |
| Seizing waits for an exec, without a limit | Wait for threads that sleep in an exec before stopping any. |
| The program's own attach meets a held thread | See below. |

A fixed limit of 40 ms starved cuts on an overloaded host. Waiting 2 s for runnable threads cured that, but broke the promise of
100 ms whenever one thread was late. Now a passing overload only delays the cut. One that lasts still costs a long pause, after
some seconds of short attempts. The limit covers the stop alone: a thread that lacks a processor for its injected calls lengthens the pause.

Listing alone failed on threads that each start the next and exit: CRIU's `thread-bomb` starved every cut, because a thread lived
for less time than a round took. A tracer now lists such a process and seizes the newest threads at once.

A program with seven loops of forks, vforks, execs from threads, orphans, stops and signals passed its own checks through 2,500
cuts and 250 restores. Its median pause was 15 ms, and 92 ms at p99.

## The program's own ptrace

A thread has one tracer. An attach fails with `EPERM` if its target is held while the caller still runs, and that killed a
program built with AddressSanitizer, whose leak check attaches from a new child at exit.

| Option | Verdict |
|---|---|
| Make `ptrace` unavailable | Steady, but it ends debuggers and every program built with AddressSanitizer. Only reasoned about. |
| Freeze the cgroup around seizing and detaching | Complete, but a dead worker leaves the actor frozen. Only reasoned about. |
| A seccomp notifier in init, which holds attaches during a pause | Chosen second. The program can add no notifier of its own, but one could not be saved anyway. |
| Stop children before parents, release them after, and restart a call that is caught returning `EPERM` | Chosen first. It stays for sandboxes that an earlier release started. |

`BenchmarkAttachRefusals` runs such a check every 2 ms. It counted 30 refusals in 500 cuts before, and none in 500 after. That left
a parent that attaches to its child, as `strace` and `gdb` do. Now the worker lets each attach through between pauses, and starts no pause until
the caller is past its call. A cut also waits 300 ms for a debugger to leave before it refuses.

Three first tries failed the new test. A caller that sleeps again is not always past its call: it may wait for a lock. And a `vfork` child that waits to
be let through keeps its parent from stopping, so the stop now gives way at once. The third was older: seccomp was suspended from the seize on, and so for a
moment in a thread that still ran its program. It now is only from the first injected call.

## An orphan that no list showed

In 4 of 1,170 seeds under load, the generator's restored copy had lost its working process. A parent can exit, and its child move to an ancestor,
between the readings of their lists of children. I had held a second sighting of the zombie to rule that out, but the first may have been of a
leader whose threads still ran. A stop now ends by comparing the tree with its cgroup. A program that does nothing but hand over was missed in 1 of
1,500 cuts before, and in none of 1,500 after.

## Cost

`go test ./internal/engine -bench Pause` cuts sleeping processes and threads. Medians, in ms from the first interrupt, with
`GOGC=400` and `nice -n -15`:

| | All stopped | Surveyed | Read | Released | p99 |
|---|---|---|---|---|---|
| 1 thread | 0.3 | 0.8 | 4.3 | 5.3 | 13 |
| 50 threads | 1.7 | 3.3 | 8.8 | 11 | 51 |
| 500 threads | 6.3 | 11 | 28 | 34 | 71 |
| 50 processes | 0.6 | 1.9 | 7.8 | 10 | 18 |

With 8 tracer threads instead of 16, and before buffers were reused, 500 threads took 43 ms and 50 processes 17 ms, under
another load. In a profile of 500 threads, interrupting and detaching each cost about 70 µs a thread.

So 500 threads keep the promise of 100 ms and miss the target of 10 ms. These figures predate the waves above;
[later ones](large-trees.md) are from a quieter machine. Two ways to close the gap were only reasoned about:

- **Leave alone a thread whose scheduler counters have not moved.** It is unsound. After a release every thread runs once to
  restart its call. If that call returns at once, the thread can do work and sleep again in the same call, with the same counters.
- **Stop and read sleeping threads first, and release them last.** It is sound, and would shorten the pause of the threads that
  run. What other threads can change (pending signals, children, names) must then be read a second time.

## Sessions and groups

A session can only be inherited, so a restore plans its forks: stand-ins for dead leaders, helpers that fork a child and orphan
it, and children forked before their parent's `setsid`. A property test runs the plan on a model of the kernel. Of 100,000 random
histories, every one without subreapers was rebuilt, and none was rebuilt wrongly. Each cut makes the plan too, so that a family
which it cannot rebuild is refused then and not at the restore. CRIU's `session02` is such a family.

## Leaving the vDSO on a starved host

`TestACutLetsThreadsLeaveTheVDSO` failed once in 13 full runs, on a machine that other work held at a load of about 90: its thread, which only reads the clock, "did not stop". The likely cause is that each nudge out of the vDSO waits for a processor.
We tried ending the nudges at half of a limit that had grown to 200 ms. With 16 busy loops on two cores, both runs then failed: one had 19 of 40 cuts inside the vDSO, and the other got no held cut. The unchanged code finished no run in 150 s there, and passed both with 8 loops.
The change was dropped, and the fault is open. A nudge should probably wait until its thread has run.
