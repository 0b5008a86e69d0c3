# A traced child that had ended kept its actor unsaved

**Found by** a run of the whole test suite, at a load of 190.

**How it showed.** `TestATracedProcessWithOtherCredentialsIsSaved` failed with "the debugger of pid 12 has yet to hear of its end". Its child waits for 1.5 s and exits. On the loaded machine that came before the cut, for which the parent was waiting.

**Cause.** Such a zombie counted as a passing state, though a tracer need not wait at once.

**Fix.** If the tracer is the parent, the zombie is saved as a plain one: the parent's `wait` gives the same. The test that failed is unchanged.

**Not done.** A tracer that is not the parent must still wait before its actor is saved, unless SIGKILL was the end.

**Cost.** None.

**Test.** `TestAChildThatHasEndedUnderItsParentsTraceIsSaved` fails without the fix.
