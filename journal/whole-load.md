# The whole fleet's commits

## The problem

The run with 2,000 workers had made no routine commits. Emulated actors now have a small memory that changes at the mix's rates, and their workers' real scheduler has them commit, compact and collect.
[The operators' page](../docs/operate.md#commits-of-150000-actors-emulated) has the machines and the figures. The target was the default cadence for ten minutes with every head checked, and all three were missed.

## Three attempts

| Attempt | What happened | Change |
|---|---|---|
| 2,016 workers, no actors | One group never answered again. The workers' start had made nodes suspect, and every probe of a suspect node read the same key, so 2,000 workers' probes were forwarded to three nodes. Each failure closed connections. The previous release has this too. | A probe reads a random key that its node holds, and backs off. Workers no longer race on our own store. |
| The default cadence | Overload at 80,000 actors and 37,000 commits a second, with 1,500 creations a second on top. Leaders were sending snapshots: 128 entries of log are a tenth of a second for a busy group. | A log keeps 5 to 10 s in memory. |
| An interval of 2.5 s | Seven minutes at 26,000 commits a second, while p99 crept from 50 to 700 ms. Then a collapse from which nothing recovered. | A read that is called off keeps its connection. Not yet tried at this size. |

We did not find what crept. The store's processors and data were flat, and its disks quick. An emulator's VM had 10,000 connections and had retransmitted 0.3% of its segments, so the tunnels are a suspect.
The collapse itself was plain: workers missed heartbeats, the leader asked for 1,100 to 2,000 standbys a second and cancelled them in mid-read, each cancellation closed a connection, and the handshakes kept the workers late.
96 workers shared each process, which real ones do not.

The check of the heads reached one VM's actors, and failed for 1,257 of them. The emulator had passed unsorted ranges to a function that needs sorted ones, and so left writes out of its cuts. A test now shows that failure
and its cure, but at this size no head has been verified. For the same reason the runs' packs were smaller than meant.

## What a commit costs there

390 commits a second for each core, against over 700 with four busy clients. A worker has about one commit a second for each of 42 nodes, so nothing is batched on the way in. Context switches took 22% of a node, and syncs 13%.
On three nodes of the running fleet, spacing the log's syncs by 4 ms and blobs' by 8 saved nothing. On three others, 8 and 15 ms, and 4 for Raft's messages, saved about a fifth. We left both out.

## Open

Overload should cost time and then end. A cap of 512 commits in progress on a node made no difference to a local store that 4,000 writers overloaded: its pings starved first, and it refused everything as cut off. We left it out.
The next steps are a bound on the connections that a worker opens in a second, and a way for pings and heads past the queue of packs.
