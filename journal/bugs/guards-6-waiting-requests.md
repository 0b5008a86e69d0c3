# guards-6: requests that waited for one actor took its worker's threads and descriptors

**How it showed.** 1,000 requests to a server that had stopped accepting gave the worker 1,040 threads and 4,100 descriptors, and a neighbour's checkpoints failed.

**Cause.** Each dial waited on a thread that was locked inside the actor's namespace, and nothing bounded an actor's connections.

**Fix.** A dial leaves the namespace and its thread once it has its socket. Relayed connections take places of package `fair`, of which a worker has a quarter of its limit on open files.
Past its share an actor's clients get 503 at once. The gateway's waiting requests, which one actor could also take, are shared in the same way.

**Cost.** The worker answers a tunnel with the new status 429. An older gateway takes that as a reason to try again.

**Test.** `TestDialsThatWaitHoldNoThreads` in `internal/node/network` fails with the old dial, and `TestGreedyOwnersLeavePlacesForANewcomer` covers the shares. The case `connections-use-up-worker-descriptors` passes, with 48 threads.

**Attempt to break it.** A second look found that outbound connections took places without asking. An actor with as many as its worker had places left every neighbour's clients only 503. Past its share it now connects directly.
`TestAnActorHasOnlyItsShareOfAWorkersConnections` in `test/e2e` failed before, and also covers the 503 past a share. The case still passed before this change.
