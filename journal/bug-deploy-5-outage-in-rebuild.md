# An outage during the index's rebuild hid actors

**How it showed.** `Inspect` gave `not_found`, `List` was empty and the URL gave 404.

**Cause.** After five failed reads a head counted as absent, whatever the error.

**Fix.** Only a damaged head is given up. While another is unread, a listing, a new name and an unknown name or id give `unavailable`, and the routes are not called complete. The actors that are known are served meanwhile.

**Cost.** One unreachable head holds up `ls`, `run`, drains and quotas until it can be read.

**Test.** `TestAHeadThatCannotBeReachedIsNotMissing` fails on 3e6ac60 in all four ways. The case passes.

**Attempt to break it.** A second look confirmed that one unreachable head holds up the drain of a worker that has nothing to do with it (`TestKnownADrainDoesNotWaitForAnotherWorkersHead`). It was left so: a drain that went ahead could not tell whether that actor had lost work on the worker. The case passes. Its tests passed five times on two cores beside busy loops.
