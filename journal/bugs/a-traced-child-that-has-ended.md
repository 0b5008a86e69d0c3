# A traced child that had ended kept its actor unsaved

**Found by** a run of the whole test suite, at a load of 190.

**How it showed.** `TestATracedProcessWithOtherCredentialsIsSaved` failed with "the debugger of pid 12 has yet to hear of its end". Its child waits for 1.5 s and exits. On the loaded machine that came before the cut, for which the parent was waiting.

**Cause.** Such a zombie counted as a passing state, though a tracer need not wait at once.

**Fix.** If the tracer is the parent, the zombie is saved as a plain one: the parent's `wait` gives the same. The test that failed is unchanged.

**Not done.** A tracer that is not the parent must still wait before its actor is saved, unless SIGKILL was the end.

**Cost.** None.

**Test.** `TestAChildThatHasEndedUnderItsParentsTraceIsSaved` fails without the fix.

**Attempt to break it,** by an independent tester: it held. Twelve kinds of such a zombie gave the same `wait` after 13 moves, and eleven of them after a host's death and a suspension. Among them were a parent that ignores `SIGCHLD`, sets `SA_NOCLDWAIT`,
handles it or has it pending, and a tracer that is another thread of the parent. `gdb` reported its ended program's code after 12 moves.
About 7,000 traced children and 394 runs of `strace` ended through 81 checkpoints and moves, with no refusal and no wrong status. On 3e6ac60 the plain case had no checkpoint in 8 s. A restore by that release was not shown.
