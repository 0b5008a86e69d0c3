# Short waits reset durable connections

Found by a model as tester. In each case the program's retry then paid twice, or a client got 502 for work that stood.

| Trigger | The wait that ended it | Now |
|---|---|---|
| The workers are cut off for 8 s | 4 s for a vanished peer, and 5.5 s for its silent host | 2 minutes |
| A host dies while the gateway is cut off for 10 s | 5.5 s for a restored connection's gateway | 2 minutes |
| The same | The leader's list of gateways that it has heard lately | Not asked for durable connections |
| A reply ends a connection, and the host dies 125 s later with no commit between | An egress node keeps an ended stream for 2 minutes | The worker takes a commit, unless one has come within 4 s |

`conn.awaitPeer` now chooses the wait for all callers. I first changed only the first two rows, and the test showed the third.
Taking the commit at once would have cost one for every request on a new connection.

Tests: `TestDurableConnectionsOutlastPartitions` and `TestTheEndOfADurableConnectionIsCommitted`. Both fail without the fix.

**Broken by a model as tester:** after a gateway's process had crashed, the dead connection blocked a server that takes one at a time. A gateway whose host has closed the transport is in reach, so that one gets 4 s again. The test is `TestADurableActorSoonLearnsOfItsGatewaysCrash`.

Cost: a durable actor learns of the death of an anchor's host after 2 minutes, and not 6 s.

Still open: waits of 2 minutes end such connections too, as does a takeover that nobody asked for.
