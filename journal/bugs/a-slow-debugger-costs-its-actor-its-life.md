# A move killed a traced actor that was short of processor time

**Found by** a model as tester. With busy threads under `strace -f` and `--cpus 0.05`, a plain move failed with "give pid 14 back to its debugger", and lost the actor. Each later restore could die the same way.

**Cause.** Once a group's context had ended, a call got only 200 ms. That of a restore has always ended by the thaw. The threads that the debugger had resumed used up the quota, so its next call took longer, and a tree whose threads cannot be given back is killed.
By reading, a cut that was called off could do the same.

**Fix.** In a group that has borrowed a thread, each call gets the usual 10 s.

**Cost.** If a call hangs in such an actor, calling off its cut takes that long.

**Left,** by reading: a debugger that gets no processor for 10 s still costs its actor a restore.

**Test.** `TestASlowDebuggerGetsItsThreadsBack` failed before.
