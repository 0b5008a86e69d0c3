# A new leader could not date a failover

The promise check saw two moves fail with `aborted` for a failover that had ended 5 and over 20 s before they began.

**Cause.** Both began while all controllers were down. The next leader dated an earlier loss by the actor's uptime, or else by how long its head says that it has run. In both histories the actor's worker was cut off or dead just then, and the head had hardly been committed since. The index dated only actors at rest.

**Fix.** A record now says from which epoch on its actor's losses were over, and for how long before the write. A later write keeps that date. The leader writes the record when it first sees an actor run in a new epoch.
That is one more write for each move and failover, and once for each actor beyond its first epoch when a cluster is upgraded. It was not measured at scale.

**Test.** `TestANewLeaderDatesAFailoverWithoutTheActorsWorker`, which named the wrong loss in both runs before.

A leader that dies between the sighting and its write leaves the next with the uptime alone, as does one [without its calendar](../../docs/known-issues.md).
