# Inventory F3: one tenant's live data could fill the store

**Showed:** by reading. `--stored` refused new actors, images and labels, but a tenant's running actors could grow until nobody's checkpoints had room.

**Cause:** a quota stopped no routine checkpoint, however full the store was.

**Fix:** while the store is 85% full, each worker asks the leader every 2 s which of its tenants are beyond `--stored`, and fails their checkpoints by name (`node/actor/quota.go`). No checkpoint waits for that answer.
A move, a suspension and an exit are still saved, so that a drain loses nothing.

**Cost:** the manual's "a quota stops no routine checkpoint" now holds only below 85%. Above it, such a tenant's actors run unsaved, even those that do not grow, until it removes something or the store has room.

**Left:** a tenant without that quota can still fill the store. So can one that writes the last 15% in one checkpoint or within about 10 s, that suspends or moves its actors, or that does it while no controller leads.

**Test:** `TestATenantBeyondItsQuotaLeavesTheStoresLastRoomToOthers` fails without the fix. Nobody else has tried to break it.
