# A move killed a traced actor that was short of processor time

**Found by** a model as tester. With busy threads under `strace -f` and `--cpus 0.05`, a plain move failed with "give pid 14 back to its debugger", and lost the actor. Each later restore could die the same way.

**Cause.** Once a group's context had ended, a call got only 200 ms. That of a restore has always ended by the thaw. The threads that the debugger had resumed used up the quota, so its next call took longer, and a tree whose threads cannot be given back is killed.
By reading, a cut that was called off could do the same.

**Fix.** In a group that has borrowed a thread, each call gets the usual 10 s.

**Cost.** If a call hangs in such an actor, calling off its cut takes that long.

**Test.** `TestASlowDebuggerGetsItsThreadsBack` failed before.

## Starved for longer than that

**Shown** with eight busy host processes in the actor's group, under a quota of 1 ms a second. The thaw failed after 10.0 s, and killed the actor.

**Fix.** In a group with loans, no limit counts the time for which the calling thread, or a thread that it is the debugger of, is runnable. The same thaw then took 22 s, and worked. A sleep in the kernel still counts: a frozen or hung actor must not hold its worker for ever.

**Test.** A quota's debt is a matter of chance, so `TestNoLimitCountsTheTimeForWhichADebuggerIsRunnable` keeps a thread runnable with long calls instead.
