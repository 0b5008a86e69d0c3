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

## Moved from the manual

These figures are of versions 6 and earlier.

From `go run ./test/streams`, between virtual machines that are joined by tunnels: workers of 8, 8 and 4 cores, and a mock server and gateway on 2. Each is one run.

| | With an egress node | Without |
|---|---|---|
| `connect`, p50 / p99 | 13 / 50 ms | 3.2 / 21 ms |
| A request on an open connection, p50 / p99 | 6.2 / 9.8 ms | 2.9 / 5.9 ms |
| A download over TLS | 65 to 67 MB/s | 58 to 61 MB/s |
| 500 streamed turns on the OpenAI and Anthropic packages, for Python and Node, with retries off | No error in 80 moves and 20 drains | No error in 100 moves |
| A clone of 100 MB and a download of 1 GB | Right content, through a drain | Right content, through a move |
| 200 WebSockets through a drain of their actor alone | Nothing lost or repeated; the longest wait was 0.51 s | Not run |
| The same beside the reference worker's 75 agents, all in C | None of 946,966 messages lost or repeated; 2.9 s | Not run |

### Blackouts

From `go run ./test/fleet moves` on the same machines, in seconds. A client asks each agent every 20 ms, so its wait includes the agent's wait for a processor.
The time from the last cut to the thaw is by two machines' clocks. The targets at p99 are 0.5 s, and 2 s for hot actors. Typical ones miss theirs.

| Agents | Moves | Last cut to thaw, worst | A client's longest wait, worst |
|---|---|---|---|
| Typical, alone, with 1 GiB of memory: C, Node, Java | 6 each | 0.36, 0.39, 0.52 | 0.41, 0.44, 0.51 |
| A quarter of the reference worker on 8 cores: idle and typical | 72 | 0.62; medians 0.22 to 0.39 | 0.69; medians 0.37 to 0.41 |
| Its hot agent, with 1 GiB | 4 | 0.82 | 1.0 |
| All 75 on 8 cores, in C | 75 | 1.3; median 0.48. In another run 1.7, and 2.9 for a hot one | Not measured |

Moving a typical agent of 1 GiB takes 4 to 6 s in all. A hot one takes about 30 s, and is [slowed](../docs/thresholds.md#a-move) for about 7 of them.

### Costs

The benchmarks are `ConnectionCosts` and `EgressLoad` in `test/e2e`.

| With ten connections | Version 4 | Default | Durable |
|---|---|---|---|
| An echo, p50 / p99 | 1.8 / 7.4 ms | 1.8 / 12 ms | 14 / 22 ms |
| A gigabyte down, and up | 85, and 141 MB/s | 82, and 136 MB/s | 84, and 44 MB/s |
| Pause, p50 | 3.1 ms | 2.7 ms | 2.5 ms |
| The thaw after a failover, with its verdicts | 2.5 ms | 6.1 ms | 29 ms |
| Most memory of the egress node, and of the worker | 59, and 222 MiB | 77, and 259 MiB | 104, and 330 MiB |

These are medians of [three runs](version-5-figures.md#connections-and-replies) on 8 cores and one disk. Version 4's are from another machine, a quiet one with 32 cores.
With 27 to 34 actors on a host, a durable handshake and request took 0.2 to 0.45 s at the median, and up to 9 s.

On the quiet machine, with 200 replies of 50 tokens a second, a node spent 143 µs of processor time on each token and 3.5 ms on each new connection. A reply took 215 KiB.

With durable connections none of 1,008 deaths lost a reply of 30 s, at up to 1 GiB an actor.
At an eighth of a hot actor's size, a handshake and request took 0.38 s at the median and 0.68 s at worst, against 0.02 s by default. The full size was not measured.
