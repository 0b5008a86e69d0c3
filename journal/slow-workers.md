# Workers that are slow, or cannot reach the store

## Problem

A worker whose link had dropped to 10 Mbit/s kept its lease and got its share of a failover. Two of four actors of 100 MiB were not working after 75 s, beside a sound worker.
A worker that was cut off from the store alone ran its actors unsaved without bound, and no drain could move them.

## A restore that lags

| Option | Outcome |
|---|---|
| Give the start up after a time, and try elsewhere | Not built. If the store is what is slow, every try begins from nothing and none ends |
| Measure each worker's link | Not built. A probe on a link that is full of restores looks like one on a slow link, and it says nothing of disks and processors |
| **A frozen rival on a second worker** | Kept. It is a standby like any other, and its being ready first is the evidence |

The leader cannot tell whether the first worker has taken the head: a Start may be queued behind its own standby. A Prepare for the wrong epoch costs one read, so it tries one epoch and then the other.
The loser gets an Evict that is stale if the instance has been thawed meanwhile. A worker of the last release refuses it, and is then only raced to the head.

The first version set its timer only when the actor was next looked at, which for a start that hangs is never. The second did not look at the actor when the rival was ready.

**That was half of it.** An actor that was idle is thawed before its memory has come, so on a slow link it wins the race and then waits for minutes, unsaved.
The worker already knew how much of each restore is left to load. If that falls by under 4 MiB/s for 10 s over all its actors, those get rivals too, and their end is a loss like any other.
Here the rival proves less, as it is loaded on demand too. So this happens once for each failover, and never after a move or a resumption, or while the store is away.

**Two attempts to do without that loss** were built, and run on the tester's case of four actors and a successor with 10 Mbit/s.

| Attempt | Outcome |
|---|---|
| An instance that has run gets no rival | In one of two runs an actor was not working after 60 s, which breaks promise 5. No move helps it, since a cut waits for all of its memory |
| A failover loads all memory before the thaw | Both runs held, in 13 and 15 s, and only frozen copies race. But every idle actor of every failover would then wait for all its pages, of which [a wave](wave-of-rebuilds.md) needs a fifth |

Neither was kept. What would end the trade is a cut that refers to the pages which have not come yet.

## No way to the store

| Option | Outcome |
|---|---|
| Send the cuts to the move's target, which uploads and commits them | Not built. It needs a second path for packs, compaction, logs and the swap, and a right to write another worker's heads |
| **Tunnel the store's connections through other workers** | Kept. One hook where the client dials, and saving, moves and leases work as they are. TLS and the key stay the worker's own |

The leader names the peers, as only it knows that the others reach the store. Its 10 s count from when they do. Otherwise the last worker to notice the end of an outage would be drained.
The worker reports its fault only once the store has answered through the detour and has then failed to directly.
The detour is not rationed, since it costs no work and saves some. The drain that follows is, like that of any sick worker.

## Actors that go unsaved

Ages alone would let one tenant have a worker drained, by actors that cannot be saved. So an actor counts only without a `last_error`, only those actors are moved, and each at most once in 10 minutes.
The worker counts samples and not the age itself: after its restart an idle actor's last cut may be hours old.

On a local cluster we cut a worker's uplink to 6 Mbit/s under an actor that makes 40 MiB of fresh memory every 4 s. `node ls` named the fault after 60 s, and the move began within 15 s more.
It had not ended three minutes later, though generations were being committed: every round crosses that link twice. Only `node drain --force` is quick there, at the price of the unsaved work.

It would have taken most of an hour. One crossing takes 56 s, and the last cut was given 4 s, then 8, and so on, with three rounds before each attempt.
Its time is now at least twice the quickest round's (`TestAMoveOffANarrowLinkIsNotBegunAnew`). And once packs have gone to the target at under 4 MiB/s for 2 s, the rest of that round goes through the store alone.
That counts only the time in which one is on its way. Judging by the round's length would switch the copies off when the *store* is slow, just when they spare it the most.
The same move then took 337 s on a local cluster, for 60 s of which the actor stood still. That is five crossings: the checkpoint under way, three rounds and the cut.

## Attempt to break it, by a model that had not written it

| Tried | Result |
|---|---|
| The cut heals, or a peer dies, during a move on a detour; the worker is cut off from one peer too | Nothing lost |
| The worker's process is killed on a detour | A failover, with its loss reported. The restart seems to have outlasted the lease, under load. One by SIGTERM lost nothing |
| Three actors that outrun a `bandwidth` of 50 kB/s, for 100 s | None moved |
| Both successors are slow | Replaced once |
| Four actors of 100 MiB fail over, and one successor has 10 Mbit/s | **Two of 21 runs broke promise 5** |

In the first of those an actor ran on at the slow worker. Its logs were not kept. One second that brought 4 MiB began the count of slow seconds anew, and such loads do come in bursts.
So the pace is now an average over 10 s, which `TestALoadThatComesInBurstsCrawlsToo` checks. It is not shown that this was the cause.
A later build ran the case 14 times, with enough checkpoints that each actor counted as idle. All four always worked again within 20 s.

In the second, [an eviction never ended](bugs/an-eviction-that-never-ended.md).
