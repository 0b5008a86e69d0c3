# One actor's exec cost its neighbours their lives

**How it showed.** One run of the engine's suite had failed under load. Only the tail was kept, which was the output of a `strace` test.
Those tests then passed 829 times out of 829, with up to ten busy processes on their processor and with a restore after every cut. Running them alone was my wrong guess.
Of five whole runs of the suite, with their logs kept, one failed in two unrelated tests within seconds, and between them stood "killing the process that traces actors, because it does not answer".

All the actors of a worker, and of a test binary, share one `stet-tracer`. If it is killed in a pause, an actor with a debugger dies whole, by design.
Killing it by hand during the `strace` test gave the tail that had been seen, 3 times of 3. That it was the cause of that first failure is inferred.

**Causes.** `PTRACE_SEIZE` takes a lock that an exec holds, and an exec waits until tracers have reaped the threads that it has killed.

1. The worker did that reaping while its tracer was stuck. If the worker died just then, nobody did. The actor's exec hung for ever, and so did the old tracer. `TestCapturerMayDieAtAnyInstant` had met this.
2. The next worker's seize then waited too. After 3 s it killed its own tracer, and with it every actor that depended on that just then; and again at each cut. Any exec of over 3 s did the same, as from a slow volume. A stop first waits for execs that it sees, but not for one that begins later, nor before it seizes a thread that was late.

| Option | Verdict |
|---|---|
| Look for execs before seizing late threads too | Leaves the race with one that begins later |
| Wait for a tracer that is only in a seize | The actor's other threads stay stopped without a limit, and the exec may wait for one of them |
| Interrupt the seize with a signal | The kernel always restarts it |
| **After 1 s, stop the tracer's thread and spoil the call's options** | Built. The restarted call fails before it takes the lock, and only that actor's cut is tried again |
| The tracer always reaps for itself | A timer for each seize, in every pause. Not built |
| **The tracer reaps every 10 ms once its worker has gone** | Built |

**Tests.** `TestAnExecOutlivesAWorkerThatWasSeizingIt` and `TestAnExecThatHangsCostsOtherTreesNothing`. Both failed before.

**Also seen.** With ten busy processes on its one processor, a single cut of the traced shell took up to 29 s over its attempts. None failed.
