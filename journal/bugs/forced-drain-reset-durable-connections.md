# A forced drain reset durable connections

**Found by** a model as tester. `node drain --force` reached its deadline while no worker had room. It saved the actor and named no connection, but curl's call was reset, and its retry paid again.

**Cause.** The leader's stop is a suspension. A worker packed durable connections only for a suspension of its own making.

**Fix.** `StopRequest.unasked` says that the actor is to run again. An older worker ignores it, and resets as before.

**Test.** `TestDurableConnectionsOutlastAForcedDrain`.

**The same mistake elsewhere,** by reading. The leader's other stops are for a suspension, a restart, a rollback or a halt, which users ask for. An actor with a connection is never idle. An eviction saves nothing, so it is a failover.
