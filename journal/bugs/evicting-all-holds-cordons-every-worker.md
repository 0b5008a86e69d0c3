# Evicting all holds cordons every worker

Found by reading, during the fix for [deleted holds](deleted-holds-cordoned-every-worker.md).

**How it shows.** If a tool evicts every hold through the eviction API and marks no node, every worker drains and none takes an actor. Nothing fails over until the holds' grace has ended. A cordon and an uncordon of a node end that sooner.

**Cause.** Such an eviction counts as its node's departure, on any number of nodes at once.

**Fix.** Evictions without a mark cordon at most half of the live workers that have no mark. The others serve on, and keep their evicted holds, so the tool waits until their turn has come. If workers die, those that drain are uncordoned again. A cluster's only worker still drains.

| Option | Why not |
|---|---|
| Ignore such an eviction | A tool that evicts before it marks could switch off a node with actors |
| One node at a time | A tool that evicts several in parallel would outlast the holds' grace |

**Cost.** A hold whose turn has not come when its grace ends is gone, with actors on its node. So it was before, as those had nowhere to go.

**Tests.** `TestEvictingAllHoldsDrainsHalfOfTheWorkersAtATime` and `TestAnEvictionDoesNotKeepTheLastWorkerCordoned`. It was not run on a real Kubernetes.
