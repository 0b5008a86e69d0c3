# Many connections that each held little could fill a node, and one without a place could stall

Both were found by someone who checked [the shares](guards-shares-by-tenant.md) and did not write them.

## Memory

**How it showed.** 200 streams with 60 KiB unread each needed no place, and nothing else counted them. Ten thousand could take gigabytes.

**Cause.** The number of connections follows from descriptors and ports. A number that follows from memory would refuse an ordinary server's idle clients.

**Fix.** A gateway, a worker and an egress node add up what each tenant's sessions and pipes hold in the heap. A tenant may hold as much as is still free, by `MemAvailable` and `GOMEMLIMIT`, and 64 MiB in any case.
Beyond that the largest streams of its largest actor are reset, down to three quarters. Streams that hold nothing are never reset, and a node with memory to spare resets none. A pipe that gives up its bytes never ends in good order.

**Cost.** One atomic addition for each frame, and a walk over all streams after at most 256 MiB have arrived, or a sixteenth of the room near the bound. The walk also frees buffers that are empty.

**Left.** The sum leaves out the kernel's sockets, which `tcp_mem` bounds for the host as a whole, and what a connection takes while it is empty. No real node was filled.

**Tests.** `TestManyStreamsThatEachHoldLittleKeepToTheirTenantsRoom` and `TestAPipeThatGivesUpItsBytesDoesNotEndInGoodOrder` fail without it. The first replaces the known test, whose room was a number of places.

## The stall

**How it showed.** A peer that wrote over a window before it read stood still, and was reset after 2 minutes, if its stream had no place.

**Cause.** Such a stream stopped reading its tunnel, and the acknowledgments that it needed came after the bytes that it could not take.

**Fix.** It reads on, heeds the acknowledgments, drops the bytes, and asks for them again with a new kind of frame. The sender has them, as it keeps all until they are delivered. It then keeps within 64 KiB for its next 2 MiB, so nothing more is dropped meanwhile.
A stream without a place is no longer reset, and leaves no window in its tunnel's sockets.

**Cost.** Up to a fifth more bytes between the nodes, only for a stream without a place whose reader is behind. Each frame has a flag that says that its sender can rewind. 3e6ac60 ignores it and does not set it, and with such a peer all is as before.

**Tests.** `TestAPeerMayWriteMuchBeforeItReads`, which was the known test, and `TestAStreamWithoutAPlaceGetsItsBytesAgain` fail without it. `TestBrokenSessionsLoseAndRepeatNothing` has 20 more seeds without places.
The three tests of streams that wait are unchanged but for their peer, which now lacks the flag.

## The check

**Attempt to break it,** by an independent tester. Clients and far ends compared every byte, and where each stream ended, through moves, drains and restarts.

| Run | Result |
|---|---|
| 1,200 stalled downloads at a gateway with 1,024 places for them, beside 12 busy clients | All whole |
| A build without any places: about 3,200 connections and 3,200 rewinds, with durable replies, an egress node and forwarding | All whole |
| Nodes of 3e6ac60 and new ones, mixed both ways: about 2,800 connections | All whole |
| The 1,200 at a gateway with a `GOMEMLIMIT` of 400 MiB | It stayed under 440 MiB, no stream that was cut off ended in good order, and another actor lost none |

**Found: too many were reset.** In the last run only 33 were left. A session that was reset left its pipe's bytes, which then took the room of streams that went on.
The pipe now gives them up too, and 256 are left. `TestStreamsThatAreResetGiveBackTheirRoom` fails without that. The same runs showed that [a client's socket had no bound](unsent-bytes-at-a-gateway.md).

The three changed tests assert what they did, but only for a peer of 3e6ac60. `TestStreamsThatCanRewindTakeOnlyTheirShareOfPlacesAndGiveThemBack` checks the share for today's.
The test of the room has the known test's load, and is given its room: no test shows that a node sets one.

**Attempt to break it,** by a second independent tester, for the pipe's bytes. It held. The last run left 255 of the 1,200, and another actor lost none of 630.
At a gateway with 300 MiB, 1,800 downloads in HTTP stalled, half of them through a move: with a length, in chunks, and in HTTP/1.0 with neither. 320 came whole, and each of the others could tell that it was cut off. The next 100 all came whole, and the gateway's descriptors were given back.
The two new tests passed 200 times.
