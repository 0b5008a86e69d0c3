# Evicting all holds cordons every worker

Found by reading, during the fix for [deleted holds](deleted-holds-cordoned-every-worker.md). It is open.

**How it shows.** If a tool evicts every hold through the eviction API and marks no node, every worker drains and none takes an actor. Nothing fails over until the holds' grace has ended. A cordon and an uncordon of a node end that sooner.

**Cause.** Such an eviction counts as its node's departure, on any number of nodes at once.

**Fixes that were considered, and not built.** Ignoring it would let a tool that evicts before it marks switch off a node with actors. Draining one such node at a time needs an order in the ledger, and still cordons the last worker if the other dies.

**Test.** `TestKnownEvictingAllHoldsCordonsEveryWorker`.
