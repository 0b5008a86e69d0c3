# A raised `drain.timeoutSeconds` missed existing nodes

Found by a tester of 13a1cdef, a model, on Kubernetes 1.34.

**How it showed.** An actor was stopped 46 s into a drain that should have had 3,600.

**Cause.** The time is the hold's grace, and a hold was never replaced when its template changed.

**Fix.** A hold has its template's digest. One that differs is [replaced beside a spare](../one-rule-for-holds.md).

**Cost.** An upgrade starts two small pods on each worker's node.

**Test.** `TestAChangedTimeoutReachesExistingNodes`.
