# A store that is overloaded, has a frozen node, or repairs one

## A storm of connections

On 30 machines at 80% load, a drain made many actors list their keys, and the store collapsed. One node had dialled 80,000 times in seven minutes, and living nodes counted each other as silent.
Each call in flight had its own connection, which it closed when it was given up. One failed group gave up all of a listing's calls, and pings waited behind the handshakes.

| Option | Outcome |
|---|---|
| Let calls that are given up end in the background | On paper: connections still grow with the calls in flight |
| One call to each node for a listing | On paper: it helps listings alone |
| HTTP/2 | On paper: it passes each call through more goroutines, which is [what costs](store-wake-ups.md) |
| **Calls without a stream share one connection, and pings another** | Built, from version 5. Calls that gather behind a write share the next. |

Heartbeats have their own connection too, which late pings now end after 2 s, not 0.6. Bulk calls, also a worker's, make four handshakes with a node at a time. Listings are bounded by the groups that they ask, and no longer take the turns of puts. Workers' have a bound of their own, so that sweeps hold up no controller.
In `TestAStormOfListingsOpensFewConnectionsBetweenNodes` a node opened 6,959 connections before, and now stays within 40. The first form lost the farewells, which are sent after the links have ended; three old tests caught that.

## A frozen node

A commit waited 250 ms to ask a second node, that one 250 ms for the third copy, and the group 0.32 to 0.6 s for an election.
Shorter ticks would cost every idle node, and elect at each hiccup. Instead a follower stands after two missed heartbeats, but only if a client waits, its own processors and the group's disks are not behind, and the other follower misses the leader too.
Reads rest on no lease, so an early election costs only time. The same silence ends the wait for a third copy, and the second node is asked after 100 ms.

The longest of `fleet load`'s checkpoints at 100 a second while a node was stopped for 2 s, in ms, for three nodes in turn. Each is an upload and a commit, on tmpfs and four cores of a busy machine.

| | Before | After |
|---|---|---|
| Three nodes, 64 KiB | 505, 505, 506 | 213, 163, 186 |
| Twelve nodes, 1.2 MiB, coded | 368, 462, 248 | 155, 150, 146 |

At 16 a second, twelve nodes gave 118 ms before too: no commit had met the frozen leader in time.

## Repair

[Copysets](copysets.md) leave about 30 nodes that may take a dead node's shards. Each read seven shards for one, so their links set the time.
Now any node computes a shard, and sends only that. For 4.9 TB among 400 nodes, a target takes 250 GB in place of 1.1 TB, and the 100 sources' 340 GB each are the limit: 110 s of whole links. That is arithmetic.

One machine cannot show it, as all nodes share a disk. On a quiet one with 32 cores, with 190 MB a node, as medians of three:

| | 12 nodes: s | Commits' p99, ms, from 5 to 8 | 24 nodes: s | p99 |
|---|---|---|---|---|
| Targets compute, four at once (f2397f1d) | 2.1 | 53 | 2.7 | 78 |
| Any node computes, four at once (e9fd811d) | 1.9 | 112 | 3.9 | 201 |

So more builders only crowded the disk. Each now makes one such shard at a time, and rests by how long its own commits take, which is not at all below 8 ms.

On separate VMs of two cores, f8d734b8 repaired 3.0 GB among 12 nodes in 33.7 s, and 2.8 GB among 48 in 25.5 s. That is about four shards a second for each of the 47, which is what four turns give if lag has stretched every rest to its bound of 1 s.
So such a rest is now three times its work at most. Twelve nodes on tmpfs and four busy cores then took 2.2 s, with a p99 of 42 ms. The cause is inferred, and the fix has not run on those machines.
The same run put 808 and 2,617 MB/s of 4 MiB packs, or 81% of linear, with its clients' processors the limit. After a power cut of all 48 under load, all 33,941 acknowledged packs were right.
But not all nodes were `ready` 120 s later, and the reason was not kept. Killing 48 processes on one machine did not repeat that: all were ready in 7 s.

## A lost zone and two more disks

That still loses some pack 24% of the time among 400 nodes. The chance is the share of the other zones' nodes that have a stripe in common with a given one, and those same nodes are a repair's sources.
So 2% would mean a repair of 20 minutes. A sixth parity shard (6+6) would make it none, for 2.0 bytes on disk and the links in place of 1.72. Neither was built.

## Attempt to break it, by a model that had not written it

**What keeps a node from being ready for minutes.** One cause was reproduced, and it needs no power cut. Whether it was the one on those machines is unknown.
A pack is committed without its slowest holder's shard, and that node rebuilds four at a time, each followed by a rest of at least its own length, or a second.
Of 15 nodes in one process, one took 30 ms for each write of a shard and 400 for each sync. After 640 puts in 14 s it rebuilt 2.6 shards a second in an idle store, and still lacked 146 a minute later. Nothing was logged, as nothing failed.
A host that withholds processors does the like, as that counts as lag: with the process stopped for 30 ms in every 60, an empty node rebuilt 36 small shards a second in place of 220. The bound of three rests holds only for a dead node's shards.

A node now logs such a backlog; that was checked by hand, and has no test. Its pace was [raised later](bugs/redundancy-returns-slowly.md).
The first guess was a state that only the routine audit clears, which tests run every second and 48 nodes every four minutes. But 48 nodes in one process with the real pace, crashed together four times under puts, were ready 3 to 15 s after the last put. Their disks were in memory, without `O_DIRECT`.

| Tried | Result |
|---|---|
| Isolations of 150 to 350 ms under gets, listings and swaps (`TestLinearizableThroughEarlyElections`) | Ten runs with 290 early candidacies were linearizable. Reads ask a quorum and use no lease, so no election's timing can make one stale |
| Nine store processes, paused 252 times for 150 to 350 ms in four minutes, under seven real actors, 102 suspensions and a worker's death | No call failed or was wrong, and bystanders' sampled ages stayed under 1.2 s at an interval of 1 s. Storage levelled off at 0.8 to 1.0 GB |
| The rolling upgrade from 235eed42 in both orders, on three store nodes; a tenant that fills the store | Those tests pass |

Channels, the bounds on listings and the single entry for a swap and its deletions were otherwise only read. So was the filler, which has still met no real service.
