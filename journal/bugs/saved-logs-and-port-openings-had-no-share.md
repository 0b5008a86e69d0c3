# Reading saved logs, and opening sandboxes' ports, had no share

**Found by** a model that made 60 calls at once of each of ten kinds on a local cluster, and watched the nodes' memory. The second by a tester's reading.

**How it showed.** `Logs` and `Events` of a suspended actor took the controller 1.2 MiB for each call, and a tenant may have 16,384. `History`, `Inspect`, `Checkpoint`, `ReadFeed` and the listings of quotas, images and commands took next to nothing, though the feed and the images were few. `ListFiles` took 290 MiB, and `StartCommand` 40; both have places already.
The gateway had 64 places for asking a controller to publish a port or wake a sandbox. Requests to one slow sandbox could hold them all.

**Cause.** Each of those calls read the generation's whole index. The gateway's places had no owner.

**Fix.** Both take places that tenants share. E2B's other calls are made of the API's, and so have their bounds.

**Cost.** A tenant's further calls wait while 16 of its own read an index.

**Tests.** `TestATenantOpensOnlyItsShareOfSavedLogs` and `TestOneTenantsSlowSandboxesLeaveOthersAPlaceToAsk`.
`TestEveryCallIsClosedToATenantOrWithinItsShare` walks every procedure, and fails for a new one until its bound is named. It measures no memory.
