# `kubectl drain` returned with actors on the node

Found by a tester of 13a1cdef, a model, on Kubernetes 1.34.

| How it showed | Cause | Test |
|---|---|---|
| A drain just after a restart of the API server | The cache of pods had the eviction before that of nodes had the cordon, and the hold was deleted as spent | `TestADrainWaitsWhileTheCacheLacksItsCordon` |
| EKS's order of taint, eviction and cordon | The same deletion, as the taint meant nothing | `TestAnEvictionBeforeTheCordonWaits`, `TestAnEvictionWithoutAnyMarkWaitsAndStopsNoActor` |
| A drain within a second of an uncordon, and all later ones | The old hold went before the next was made, and a leaving node never got one | `TestADrainWaitsHoweverSoonAfterAnUncordon`, `TestALeavingNodeWithActorsGetsAHoldBack` |
| A worker that joined after its node's drain took actors | "No such worker" counted as drained, though it cordons nothing | `TestANewWorkerJoinsOnlyWhereADrainWouldWaitForIt` |
| Found while fixing: a drain between two pods of an upgrade | A node without a worker's pod lost its hold | `TestANodeIsHeldBetweenTwoPodsOfItsWorker` |
| Found while fixing: an eviction just after a hold's start | SIGTERM ended its program before that had a handler | `TestTheChart/has_a_hold_that_no_early_signal_ends` |

**Fix and cost.** [One rule](../one-rule-for-holds.md) replaces those cases. `TestNoDrainReturnsWhileItsWorkerHasOrCanTakeAnActor` tries random orders, and `TestACordonIsSeenSoonAfterTheAPIServerIsBack` bounds the caches' lag.
