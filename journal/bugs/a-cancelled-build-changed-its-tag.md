# A cancelled build changed its tag

**Found by.** A tester of 13a1cdef.

**How it showed.** A cancellation during the tag's swap gave the state `error`, and new actors started from what the build had made.

**Cause.** The swap, and the use of the image that follows it, ran in the context that a cancellation ends.

**Fix.** The build looks for a cancellation once, before the swap, which then runs to its end.

**Cost.** `CancelBuild` waits for that swap.

**Test.** `TestACancelledBuildHasChangedNoTag`.
