# A new node that is cordoned stalls every upgrade

Found by a tester of the fix that made [one rule for holds](../one-rule-for-holds.md), a model, on a real Kubernetes. 13a1cdef does not have it.

**How it showed.** One node was cordoned before its worker had joined. `helm upgrade` then replaced no other worker in 90 s, and ended 32 s after an uncordon. No work was lost.

**Cause.** The issuer turns a new worker away on a node that is leaving. Its pod is never ready, and so uses up the DaemonSet's `maxUnavailable`.

**Fix.** The operator's drain says that it expects the worker, and the leader then lists that name as down and cordoned. The issuer admits any worker that Stet lists, as before, so this one joins cordoned and its pod gets ready.
Only the operator's one call for each worker cordons and uncordons, so the issuer cannot race with an uncordon.

| Option | Why not |
|---|---|
| Just admit the worker | A drain could again return with actors on the node |
| Call the waiting pod ready | It needs a new probe and a listener, which would keep the hold from ending by itself |
| A bundle that says "start cordoned" | An uncordon between the bundle and the join would be lost |

**Cost.** `DrainRequest` has the new field `expected`. A leader of 13a1cdef ignores it, and the worker is then turned away as before.

**Tests.** `TestANewWorkerJoinsCordonedOnANodeThatIsCordoned` and `TestAWorkerThatADrainExpectsJoinsCordoned`. It was not run on a real Kubernetes.
