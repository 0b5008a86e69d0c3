# Carry connections as bytes, and keep their state in kernel sockets

**Problem.** A move reset every connection to the outside. An agent that read a model's reply exited with an error, and the drain reported success.
The far end must keep seeing one address. Gateways' connections broke too, also when a worker only restarted.

## Bytes, not packets

The obvious way is CRIU's: restore the socket with `TCP_REPAIR`, and send its packets through the old host. We only reasoned about it. The socket must be deaf
from the cut to the thaw, so the far end backs off and the stream stalls for up to twice the blackout. It also needs a second, unencrypted path between workers.

Instead the old worker keeps the actor's own socket, which goes on acknowledging during the blackout and holds its unread and unsent bytes. The cut saves
only what the program can see. The restored socket is connected to one of the new worker's, which has the far end's address: a routing rule makes every
address local for marked sockets. A stream with offsets joins the two workers. It is the same stream that a gateway uses, so after the first move an outbound
connection is just like an inbound one, and a second move or a move back needs nothing new.

## Where the bytes wait

| Option | Verdict |
|---|---|
| Buffers in the worker, written out at SIGTERM and pushed to a move's target | Designed first. It does not survive a crash, which is what `fault restart` is. The target must also wait for the push, and guess when it will not come. |
| A relay process that outlives the worker | Only reasoned about. Every request takes one more hop, durable replies need a call back, and its code is never upgraded. |
| In the sockets. A sender peeks, and discards once the peer has delivered | Built. The kernel's counters give the offsets, so a process that only holds descriptors is enough for a crash. A move's cut saves the worker's socket as one more of the actor's, with code that existed. |

An end of stream is sent again in every session, and acknowledged only once it is flushed. So two offsets are all the state there is.
Durable replies lost their own buffers: the socket is the read-ahead.

## The old worker, or an egress node

Both are built, and both are kept. The figures are in [the manual](../docs/connections.md#figures).

We expected forwarding to win, since it costs nothing until a move. Then the first drain of a real client never returned. Its reply had arrived whole, but
both ends kept the connection for the next request. A drain would wait its 15 minutes nearly every time, and then reset connections that may be waiting for a model.
We thought of ending those on which the far end spoke last, but TLS 1.3 sends session tickets after the client's first request.

With an egress node a drain takes as long as its moves. On machines of 4 cores it cost 2.5 ms for each request and 8 ms for each connection, where a round trip was about 1 ms;
most of the second is a TLS handshake for each connection. Downloads were faster, probably only because those machines' own packets are larger than an actor's 1,500 bytes.
It can reset a dead instance's connections before its replacement is heard, which forwarding cannot. Against it: its death resets the connections of many
hosts' actors, all traffic crosses two more processes, and its own replacement has the drain's problem, though it can wait for hours at little cost.

So the egress node is the winner where one is deployed, and a local cluster has one. Forwarding alone is the commit "Keep connections through moves, drains
and a worker's restart". It stays because existing clusters have no egress node, and because it is what an actor falls back to when none answers.

**`connect` must not lie.** Redirecting to a local listener would accept first, and a closed port would look open. The kernel here has no packet queue for user
space. So a rule logs and drops the first packet, and the worker sends it again, towards its listener or straight out. Every failure takes the second way, so the
actor gets the far end's own refusal. Address translation may change the source port, so an accepted connection is matched by its first sequence number.

## Stalled peers

Linux lets a receive buffer grow to 32 MiB, and 200 stalled downloads held 4 GiB. Limiting the actor's namespace to 6 MiB left 1.2 GiB, which no move could
carry: a state must stay under 512 MiB. Behind an egress node the actor's round trip is microseconds, so it gets 1 MiB each way, and only four of its connections get a wide
window at the egress node. Under cgroup v1 sockets are not counted at all until they have a limit of their own.
A limit of 192 MiB made restores of stalled sockets fail, although we raised it for the restore, so it is now above all that a cut can save.

## When is a forwarder dead?

A connection used to wait 2 s for its peer and then 4 s more, which a worker needs to restart. But the causes can be told apart.

| The new attempt gets | So | The connection |
|---|---|---|
| No answer to its first packet | The host is gone, or cut off | Ends when the host has been silent for 5.5 s in all, which is as long as a forwarder waits |
| A refusal from an egress node's host | The process has died, and it keeps nothing | Ends at once |
| A refusal from a worker's host, or a handshake that hangs | The process is restarting or busy | Waits 4 s |

The price is that a longer gap in the network, which plain TCP would ride out, ends connections. [The limit was 2 s at first](bugs/connections-short-gap.md). Reading the forwarder's lease from the store would be certain,
but an egress node has none; that was only reasoned about.

Failing an egress node for the first time showed three faults. One that was stopping made workers shun its name, and so its successor too. A dead one cost a `connect` 3 s
in every 8, as actors did the probing. And a drain could not tell of its death. To be failed, a local cluster's egress node had to leave the hub, so its traffic now crosses the hub's stack as direct traffic does.

## Finding an actor without a controller

The old worker's word fails if that worker restarts or is switched off before the gateway asks. Gateways have no key to the store, so any worker reads the head for them, and the
owner's address from its lease record. Asking every worker whether it runs the actor was only reasoned about: there are 2,000.

## What went wrong

- The first version took the worker's end of an intercepted connection for a direct one whenever the actor had closed its own. The move failed, and lost nothing.
- A WebSocket that a host's death cut ended in good order for its client, because Go's reverse proxy closes both sides alike. The promise checker found it.
- A forwarder waited two minutes for an actor that had failed over in the middle of a second move, and held up a drain. It now reads the head.

## An opening that a fault cuts short

If a move or a kill comes between the worker's `connect` and its answer, the gateway opens the connection anew, and the actor sees the first reset before any byte. That happened to 3 of 5,803 short connections through 14 moves and 10 kills, and every client was served.
`TestConnectionsSurviveMovesRestartsAndADrain` once failed on an error that only the actor saw, so it now allows this one for its short connections.
Someone else checked that: a client's own connection that fails before its first byte gets no echo, which still fails the test. Only openings that no client has had pass unseen, in any number.
