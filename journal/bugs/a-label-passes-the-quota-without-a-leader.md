# A label passes the quota without a leader

**Open.** It is a part of J38.

**Found by** a model that read the journal.

**How it showed.** On a local cluster, an actor whose tenant was past `--stored` got 403 for a label. Once all controllers had been killed, it got the label.

**Cause.** Only the leader measures a tenant, and the worker grants what no leader refuses.

**Weighed, and not built.** No worker can know a tenant's use on the others while the controllers are down. So it must either grant or refuse blindly. Refusing would stop every actor that waits for its label, also in tenants with no quota, whom the released manual promises a grant. A tenant cannot cause the outage, and the excess is bounded by 64 labels for each actor.

**Built, and not kept.** A worker remembered the leader's last answer for each tenant. On a local cluster without controllers:

| The actor's tenant | Answer |
|---|---|
| Is past its quota, and was refused on this worker | 403, as it should be |
| Is past it, and has never asked on this worker | 200, as before |
| Was refused once, and has since had its quota lifted | 403, which is a new wrong answer |

What is left to try is that workers get the limits and measure tenants in the store themselves, which lists all of a tenant's packs for each label.

**The rest of J38.** Host files are bounded by what the hosts have, and are stored once for all tenants. A cut's heap is bounded for each actor, and not for all together. Neither was tried on a cluster.

**Test.** `TestKnownALabelPassesTheQuotaWithoutALeader`.
