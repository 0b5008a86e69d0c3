# Trace through a process that outlives the worker

**Problem.** The kernel frees a thread the moment that its tracer dies. [Injected code finds its own way back](injecting-system-calls.md), but
three things cannot be prepared for. A call that the stop has just interrupted fails with `EINTR`, or ends short. The signal that ends a batch
reaches the program. And seccomp is no longer suspended, so a program whose own filter forbids one of our calls is killed.

## Options

| Option | Verdict |
|---|---|
| Inject only calls that the filter allows | Even the scratch memory and write tracking need calls. Only reasoned about. |
| Have the code check that its tracer lives | The tracer can die between the check and the call. Only reasoned about. |
| Freeze the cgroup while seizing | Cures `EINTR` alone, and the fence owns that switch. Only reasoned about. |
| A tracer that shares the worker's memory | The kernel's killer of last resort takes all who share it. Only reasoned about. |
| A deputy only for trees with filters | Leaves `EINTR` to all the others. Only reasoned about. |
| A deputy for every stop | Chosen. |

Each tracer thread sends its ptrace requests to a thread of the deputy. The deputy notes which threads are in injected code, and where each must
go on. When the worker's socket closes, it runs that code to its end, puts the threads back, and restarts their calls, with the same code as a failed stop.

## Cost

`go test ./internal/engine -bench 'Pause$' -benchtime 60x` on a virtual machine of 8 cores with Linux 7.3. Median pause in ms, two runs each:

| | 1 thread | 50 threads | 500 threads | 50 processes |
|---|---|---|---|---|
| No deputy (`Options.Direct`) | 4.3, 3.7 | 8.4, 7.0 | 30, 26 | 17, 18 |
| Deputy | 10.9, 9.2 | 12.3, 14.0 | 55, 70 | 24, 31 |
| Both threads on one processor during a job (chosen) | 4.9, 5.4 | 10.4, 11.7 | 55, 59 | 23, 22 |
| That, and waits hidden from Go's scheduler (kept; one run of 40) | 6.4 | 13.1 | 58 | 23 |
| That, on a fixed processor for each tracer (one run of 40) | 4.7 | 11.2 | 47 | 21 |

I expected the fourth row to gain, and it did not beyond the noise. The last was not taken because a fixed processor may be a busy one.
So the pause is a quarter to a half longer, and twice as long for 500 threads. A program that exits on `EINTR` is a wrong answer, and that is only time.
A thread costs about twenty requests; they now [go in lists](large-trees.md#lists-of-requests), which wins most of that back.

## Evidence, and what is left

A test kills the worker after each ptrace request, over a program that dies of any call but five, of `EINTR`, of a short write and of `SIGURG`.

The deputy can be killed too. The code in the threads then recovers as before, and the same test covers that. In a tree with filters of its
own that is not enough, so its init is set to die with the deputy: the actor is restored whole, and does not run on without one of its processes.

## A stall of one minute

Once in 4,500 moves a stop took 60.2 s, and a run of the descriptor tests once stood still for 65 s. A cut holds off forks, so every other cut
and restore of the worker waited too. No stack was taken in either, so the cause is inferred.

In Go 1.26.8, `reentersyscall` looks whether the collector is stopping the world, and only then marks its goroutine as in a call. A stop that
begins in between waits for that call. The runtime's monitor would step in, but during such a stop it sleeps until the next timer, or for 60 s.
The deputy's threads wait in `read`, and it had no timer.

| A small program with threads in `read` and a collection in a loop | Longest stall |
|---|---|
| As it is, three runs of 20 s | 35 ms: the race was not hit |
| With a sleep of 200 µs added to that window in the runtime | 60.05 s |
| The same, with a timer every 20 ms | 99 ms, on an overloaded host |

So every aide keeps such a timer. Whatever the cause, a worker also kills a deputy that leaves an exchange unanswered for 3 s, and a test
stops the deputy with `SIGSTOP` at six points of a cut. That is a last resort: it counts as the deputy's death for every tree that is held then.
A seize that waits for an `exec` [used to set it off too](bugs/a-seize-waits-for-an-exec.md).
