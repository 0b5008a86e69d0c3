# One failed restore gave up a generation's durable connections

**Found by** a model that read the code. It was not shown on a cluster.

**Cause.** After any error in restoring a failover's sockets, that worker restored the generation without its connections, so that no actor is stuck for them. A passing shortage could thus repeat an effect.

**Fix.** Durable ones are given up only after three failures on one worker, and a restore that was called off is none.

**Test.** `TestOneFailedRestoreResetsNoDurableConnection`.

**Cost.** An actor whose connections really cannot be restored waits for two more tries.

## Durable connections beside other features

A record of requests in both directions found no reset, and no effect repeated or lost:

| With | Faults | Requests |
|---|---|---|
| A hot actor, ahead on its follower before four of them | 5 deaths | 73 |
| Three zones | 5 isolations of a zone for 12 s | 264 |
| A program inside `bwrap` | 5 deaths and 5 moves | 339 |
| A recovery of the store from one disk of three | 2 recoveries and 3 deaths | 498 |

Three durable actors also went through 199 overlapping faults, 73 of them partitions, with 38,399 requests. No client saw a reset, and no effect was repeated or lost. The outside server logged 120 resets. In a further run of 39 faults, all 54 of those were of connections that had carried no request, as a repeated `connect` leaves them.
