# Durable connections were reset while they could go on

**Found by** models as testers. Each reset let a retry post a payment again.

| It took | Cause | Fix | Test |
|---|---|---|---|
| A worker that only the store and the egress node reach | The leader has it suspend the actor, and a suspension reset all connections | After a stop that no leader has sent, the last cut takes durable connections along. A resumption from a head that is `Due` restores them as a failover does | `TestDurableConnectionsOutlastATakeoverThatNobodyAskedFor` |
| Two minutes without an anchor, a worker or a commit | Five timers, and the default limit of a retry loop | Each wait goes on while the peer may only be cut off | `patience_test.go` in `relay`, `TestOnlyADurableStreamWaitsForItsActorWithoutALimit` |
| An egress node of version 4 | It does not announce itself, so the cluster's version left it out | A worker asks a node before each durable `connect`. The actor waits, and its `last_error` says for what | `TestADurableConnectionOutlivesAFailoverBesideAnOldEgressNode` |
| Unread stamps of `SO_TIMESTAMPING` | They show as an error, and a cut left out any socket that it could not read | The connection is saved without the stamps. Any other failure to read a durable one fails the checkpoint | `TestUnreadTimestampsLeaveAConnectionDurable` |

A stopping egress node also waits now for the commit of a durable stream that has ended.

**What ends a wait.** For an egress node: a refusal from its host, or that the worker's settings no longer name it. For a gateway: that it has hung up, that it opens other streams and not this one, or that the leader hears every gateway and none is that process.

**Cost.** A program without a timeout of its own now waits for a dead anchor until that is back or removed. A durable `connect` takes one more round trip to the egress node.

**Wrong guess.** At first the last cut only paused the connections. The capture then took them for direct ones, and reset them.

**Attempt to break it,** by another model as tester. A fork's or an import's first head is `Due` too, so it read its source's unread requests and carried them out again. A fork whose host died before its first commit had always done so.
Neither gets connections now while its only generation is its source's. Both rows of `TestAForkReadsNothingThatItsParentWasSent` failed before.

**Left.** That tester also showed that a forced drain's suspension still resets them. Its order is the same as a rollback's, so the leader must mark it as `Unasked`. That has not been tried.
