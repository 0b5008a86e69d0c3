# A debugger that could not attach again cost the actor its life

**Found by** a model as tester.

**Showed** as a checkpoint that killed the actor, if a debugger had entered Landlock or a user namespace after its attach, or if its program was at a real-time signal under `ulimit -i 0`.
Root of a user namespace with a range of ids, which traced another user, was never restored. A debug register that was set and not enabled was lost.

**Causes.** A pause borrows a traced thread, and kills the tree if it cannot give it back.

- Any `EPERM` was taken for an undumpable thread, which a disguise can mend.
- The signal was sent again with `tkill`, which that limit refuses.
- The disguise took an id map to be one offset, and changed ids for a debugger whose capability made that needless.

**Fix.** Before the loan, the kernel's other two conditions are checked in its memory: the debugger's rights over the user namespace, and its Landlock domain. No call could attach across those, so the cut is refused by name.
The signal goes to the process if the thread's queue is full. Ids are translated through the map.

**Tests.** All five of `TestDebuggers` failed without it.
