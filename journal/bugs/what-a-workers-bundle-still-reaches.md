# What a worker's bundle still reaches

**Open.** These are J30 and J31, which a model found by reading [the journal](guards-11-worker-key-writes-tokens.md). No fix was built. The manual promises none of them.

| Tried on real programs | Seen | What a fix takes |
|---|---|---|
| A controller and a worker on SeaweedFS 4.18 | The key in the worker's bundle deleted a suspended actor's pack, and wrote its head. `fsck` named the damage | Only the service can refuse, and S3 has no rule that depends on another object's content. Requests that controllers sign would stop all saving while those are down. Sessions with a policy for each actor need a token service, which is outside S3 |
| An image on Stet's own store | A worker that had neither imported nor run it read its description, with its environment | A key for each build, which the leader lends with each start, move, standby and read of saved files. That is a new format, and a mistake in it leaves actors unrestorable |
| A drain, `node rm` of that worker, and a checkpoint | The actor's keys have the same fingerprint | A new key at each move, beside the old ones for earlier packs. Stet's own store refuses a revoked worker, so the old key opens later packs only with another way to the bucket |

That an importer can store other blocks than the layers have was not tried, as it takes a changed worker. Only a second unpacking elsewhere could tell.

**Test.** `TestKnownAnyWorkerReadsAnyImage`. The first has none, as the suite has no other maker's service, nor has the third.
