# `status` showed no work at risk on a worker that had restarted without the store

Found by an independent tester of the operator's tools.

**How it showed.** An actor had 23 s unsaved, and `status` said 0 s. Its age metric was absent, so `StetActorUnsaved` resolved.

**Cause.** A new worker process knew the time of the last cut only from the head.

**Fix.** Each commit sets the time of the instance's record on the worker's disk to that of its cut, and the next process begins from there. An actor that was never saved and cannot be reached counts from its creation, where it had counted as 0 s.

**Cost.** One `utimensat` for each commit. The age is too high for an instance that 3e6ac60 has saved, which counts from its start, and for one that has not changed since its cut.

**Test.** `TestWorkStaysAtRiskThroughARestartWithoutTheStore` and `TestAnActorThatWasNeverSavedIsAtRisk` fail without it. The tester's script passes.

**Attempt to break it,** by an independent tester. The first script passes. The two tests passed 12 and 15 times on a loaded machine. Nothing was found.
