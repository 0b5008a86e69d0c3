# One tenant could still take all of a gateway or a worker

Found by checking [the list of shared resources](../shared-resources.md) against the code. Each was shown with small totals; no node was really filled.

| How it would show | Cause | Fix | Test that fails without it |
|---|---|---|---|
| Other tenants get 503 or `SERVFAIL` | Shares were by actor. Each takes half of what is left, so 11 take the last of 1,024, and 18 of 131,072. | A sixteenth more is kept for tenants that have few. Routes, links and calls to egress nodes name the tenant. | `TestATenantWithManyOwnersLeavesPlacesForOthers`, `TestATenantsManyActorsLeaveAGatewayToOthers`, `TestATenantsManyActorsLeaveNameLookUpsToOthers` |
| A worker, gateway or egress node runs out of memory | Each of an actor's 65,536 connections could hold a window for a reader that has stalled. | One that holds over 64 KiB needs a place, and the places follow from the node's memory. Without one it takes no more until its reader has caught up, or in sending keeps a small window. | `TestAnActorHasOnlyItsShareOfStreamsWhoseReaderIsBehind`, `TestAPipeWithoutAPlaceKeepsLittleAndLosesNothing` |
| A gateway reaches no actor of one worker | An actor's share was above the 28,232 ports that the gateway has for that worker. | Those are shared too. | `TestAnActorHasOnlyItsShareOfThePortsToItsWorker` |
| A controller runs out of memory | A call that was answered was never heavy, though it kept a message of 4 MiB. | A large first message counts for the whole call, and later ones until they are passed on. | `TestATenantHasOnlyItsShareOfUploads` |
| The leader is swamped | Each open call asked it about its token every 2 s. | One question serves all calls with that token. It comes every 0.5 s, as the checker saw streams outlast the promised 2 s. | `TestTheLeaderIsAskedOnceForAllCallsWithOneToken` |
| A worker's new connections are dropped | Sixteen actors could fill the host's table of flows. | The worker raises its size. | `TestTheHostsTableGrowsWithTheActorsFlows`, on a stand-in file: **the real setting was never written** |
| An ordinary tenant with a stream to each of 150,000 actors is refused | A controller took 16,384 of a tenant's calls, whatever its size. | The bound grows with its memory. | `TestALargeControllerTakesAStreamToEachOfATenantsActors`, which only counts places |

**Cost.** An actor has at most 12,352 connections through one gateway, unless its range of ports is widened, and on a small node 1,024 whose reader has stalled. The worker changes one more setting of its host.
Under a leader of an earlier release, a gateway takes all actors for one tenant's.

**Only reasoned about.** Sharing by tenant first would halve what a cluster's only tenant can have, or let three of its actors starve its others. A reserve refuses nobody who was served before.
A `ct count` over all of a tenant's flows walks their whole list for a new one.

**Left.** See [the last table](../shared-resources.md#without-a-share).

**Two tests were wrong.** In `TestAnActorHasOnlyItsShareOfAGateway` the other actor's id was not hexadecimal, so its request never asked for a place.
The gateway's stand-in worker took a resumption for a new stream, so `TestAResetArrivesAsOneAlthoughTheOtherSideIsSending` hung on a loaded machine when a reset's frame missed its 200 ms.
With that frame always dropped it hung every time, and passes now that the stand-in answers as a worker does.

## What someone who did not write it found

**Broke: ordinary readers were reset.** At first a stream without a place was reset at once. A frame has up to 128 KiB, so that also met a reader that was not behind at all.
Once 1,024 slow clients had an actor's places, each further large reply failed; so could connections that catch up after a cut or a move. 3e6ac60 served them all.
With 4 places and 9 clients that paused for 2 s in a download through the gateway, 7 got a 502 or part of the body.

Such a stream now stops reading its tunnel until its reader has caught up or a place is free. It is reset only if the reader takes nothing for 2 minutes, which is how long a durable reply may wait.
All 9 clients then got every byte, and no place stayed taken, also of 3 more that left halfway. `TestAStreamWithoutAPlaceLosesNothingWhileItsReaderGoesOn` fails without the fix, and `TestAStreamTakesLittleUntilAPlaceIsFree` keeps the bound.
`TestAnActorHasOnlyItsShareOfStreamsWhoseReaderIsBehind` now looks after those 2 minutes.

**Its cost.** A stream that waits holds one frame more, and the kernel the rest of its window, so the [bug of many connections](guards-unread-bytes.md) needs about half as many connections.
Acknowledgments wait behind its data. A reader that reads only once it has written over a window can therefore stall, until a place is free or it is reset.
A window that the receiver grants would avoid both, but that is a new protocol, and peers of 3e6ac60 would not keep to it.

**Held.**

| Question | Finding |
|---|---|
| Are acknowledged bytes lost without an error? | No, by reading: only delivered bytes are acknowledged, and a stream that is reset never gets its end. |
| Does a stream that waits survive moves? | `TestConnectionsSurviveMovesRestartsAndADrain` passed with a gateway built to have no such places at all. Workers and egress nodes were not tried so. |
| Data races | None in the tests of `tunnel`, `fair`, `gateway` and `relay`, nor in the controller's of shares and tokens. |
| Can the answer about a token serve another, or outlive a revocation? | No, by reading. No answer is kept: each call is still authenticated, and the shared question, keyed by the whole secret, can only end calls. As before, they go on while no leader answers. With one stream for each token the leader gets four times the questions. |
| Nodes of 3e6ac60 | They ignore the field and the header. Without those all actors count as the default tenant's, which costs only the reserve. A gateway's `Instance`, which it compares, never has a tenant. `TestUpgradeLosesNothing` and `TestMixedReleasesFailOver` passed from 3e6ac60. |
| Can a test write its machine's `nf_conntrack_max`? | No, by reading. Each caller of `network.Open` and each worker that a test starts is in a new namespace, where the file's mode is 0444. Workers within a test's process have no network. |
| The two changed tests | The first is stricter. The stand-in of the second answers as `Set.Resume` does, and the test still wants a reset. |

## A second reader of the streams that wait

**The stall needs no unusual program.** With no places on any node, `TestConnectionsSurviveMovesRestartsAndADrain` passed with direct connections, and in 2 of 4 runs with egress nodes.
In the others it stood still. The one that was let run on, with a shorter limit, reset a single connection, and both ends were told: that of a client which had paused until an echo server's buffers were full both ways. No byte was wrong.
It has since been [mended](guards-unread-bytes.md). Reading on whenever the sender waits for acknowledgments would end the stall, but any actor can bring that about, so it would end the bound too.

**The changed test is as strict, together with the new ones.** `TestAnActorHasOnlyItsShareOfStreamsWhoseReaderIsBehind` fails if there is no bound, no share by actor, no giving back, or a later reset.
It no longer shows how much a stream takes before that; `TestAStreamTakesLittleUntilAPlaceIsFree` does, and fails if that is doubled. These passed 100 times on a busy machine.
