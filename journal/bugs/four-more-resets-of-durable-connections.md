# Four more resets of durable connections

**Found by** a model as tester, with a record of requests under faults.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| Node's `http.request` got `ETIMEDOUT` after 16 s without a lease, and paid twice | The fence dropped keep-alives between the actor's socket and its own worker's, and a frozen actor's timers run on | Segments with no byte and no flag but ACK pass between an actor and its host | `TestKeepAlivesEndNoDurableConnectionOfAWorkerWithoutALease` |
| A death before the first commit after `run`, `fork`, `import`, `restart` or `rollback` gave 502 | Only a cut's note let a stream be opened again | The head says since which epoch nothing is committed | `TestADurableRequestOutlivesADeathBeforeTheFirstCommit` |
| An actor fell asleep after a failover, while the gateway was cut off: 502 | The gateway gave up, and a resumed instance forgot what had been taken back | The gateway wakes it, if it slept in a later epoch than the stream's. The note arrives at a resumption too | `TestADurableRequestWakesAnActorThatFellAsleepAfterAFailover` |
| A one-way partition of 170 s gave 502 for work that stood | The gateway's keep-alives gave up, and the worker took their reset for a crash | It waits while the leader hears that gateway. Keep-alives of durable streams last half an hour | `TestADurableConnectionWaitsForAGatewayThatMayOnlyBeCutOff` |

The fence sees an actor's packet before its translation, so it cannot tell a relayed connection from a direct one. It sets the TTL to 1, and the kernel then forwards neither. A mark for nftables was set aside, as the fence must hold without those rules. `TestNoKeepAliveOfAFencedActorLeavesItsHost` guards that, and `TestARequestThatASuspensionHasResetWakesNobody` the wake.

Moves and resumptions also used up the eight stretches that an actor remembers as taken back. They add none now.

**Cost.** A durable actor learns of its gateway's crash only once the leader has missed that, and not after 4 s.

**Left,** by reading. Bytes that are written in the instant between a lease's end and the freeze stay unacknowledged, so a program's `TCP_USER_TIMEOUT` runs on them.

**A regression,** found by another model as tester. A gateway also hangs up when its client leaves during the opening, and then never calls. The actor kept a dead connection, which blocked a server with one thread for 99 s. A stream that has passed no byte now gets only 4 s, also if its opening fails sooner. `TestADurableConnectionThatWasNeverUsedIsSoonGivenUp` shows it.
