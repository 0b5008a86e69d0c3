# The processor time of saving idle and typical actors

**Aim.** Half of 235eed42's, for worker and store together. **It was not reached.**

Unless they say otherwise, figures are from C, Go, Node and Python agents on four cores of a shared machine at a load of 20 to 90.

## What was built

| Change | Commit | Its own gain |
|---|---|---|
| The state as a delta | d7f59f75 | A ticking agent's commit from 28 to 15 kB, and an idle one's from 39 to 28 (37 in a later run) |
| An actor that only ticks waits for its interval | 15fbf034 | Six of its seven cuts |
| [No search of the kernel's threads](pause-of-writers.md) | 05c5f9e3 | 4% of the worker's profile |

**The delta** is against the last state that was stored whole, so a restore reads two records at once and there is no chain. A new base is stored when a delta would raise the average since the last,
and when compaction or a promotion empties the base's pack. Pages of a space were only reasoned about: one number that gains a byte moves all the CBOR behind it. So was zstd with the base as its dictionary, which has to index that for every encoder.

**A ticking actor** is looked at as often as it used to be cut, so work that it begins is saved no later than a busy actor's. Its share of a processor is judged from look to look.
An average since the last cut would let an actor that had rested for an hour compute for a minute unsaved. Page faults count too, as 2% of a core can rewrite tens of megabytes a second.

## The result

7 ticking, 8 idle and 8 typical agents of 1 GiB, on 16 cores of a quiet machine with 32, in turn. Another benchmark had the other cores. The first run of 235eed42 reached our time limit before it had these figures.

    stet bench --reference --actors 25 --paces idle,typical --workloads c,go,node,python --files 32MiB --workers 2 --windows 0 --deaths 0 --drains 0 --phase 0 --rest 8s --settle 20s --scratch /dev/shm

| | 235eed42 | f396364f |
|---|---|---|
| Commits a second | 34.0, 34.3 | 25.3, 25.4, 25.4 |
| Cores of the workers, with the follower | 1.22, 1.23 | 1.22, 1.18, 1.14 |
| Cores of the stores | 0.70, 0.70 | 0.61, 0.60, 0.56 |
| Uploads of the ticking and the idle agents, MB/s | 0.28 and 0.34 | 0.05 and 0.25 |
| A typical agent's pause, median, ms | 6.2, 6.6 | 5.4, 4.2, 4.7 |

That is 8% less, for a quarter fewer commits. We had expected a fifth: the commits that went were the cheapest, and typical agents and the cluster's fixed costs are most of the bill.

## Where the rest goes

A typical agent of 1 GiB costs the worker about 45 ms for each commit of 1.3 MB here, and three stores about as much. The worker's profile is flat:

| Part | Share |
|---|---|
| Encoding, and decoding to check | 14% |
| Go's scheduler and its monitor thread | 12% |
| Allocation and collection | 9% |
| Scans of page tables | 8% |
| Index, records and the store's margin | 8% |
| Reading pages | 7% |
| Hashes and prints | 5% |

## What gained too little

| Tried | Result |
|---|---|
| Packs of up to 2 MiB travel with their commit, as a typical one is just over the limit of 1 | The stores used 0.458 cores against 0.466 |
| One goroutine for all frames of a small cut | The worker used 4% less, and so did the stores beside it, which had not changed |
| A timer slack of 1 ms for Go's monitor thread, which was 17% of the stores' samples | In four alternations, block servers and the watchdog halved, stores fell by 7%, and the worker did not move: 0.06 of 0.87 cores. Threads that it starts would inherit the slack, and hand it on to actors. Left out |

## What the cadence trades

Two typical, two idle and two ticking agents of 1 GiB, with the cluster on four cores of a busy machine and on tmpfs. Thousandths of a core, kernel included, over 30 s; one run each. The last three builds differ only in `aim`, and encrypt.

| | Commits a second | MB/s stored | Owner, with tracer and block servers | Follower | Stores | All, less an empty cluster's 205 |
|---|---|---|---|---|---|---|
| 235eed42 | 9.0 | 4.5 | 311 | 33 | 358 | 519 |
| 0.7 s | 6.1 | 4.2 | 304 | 38 | 324 | 484, or 93% |
| 1.25 s | 3.9 | 4.0 | 239 | 35 | 277 | 369, or 71% |
| 2.5 s | 2.2 | 3.5 | 170 | 36 | 253 | 277, or 53% |

So half takes a cadence of about 3 s. The bytes hardly fall, as nearly all that these agents write is new. A typical agent [loses 3.0 to 3.2 s at worst](wave-of-rebuilds.md#beside-a-hot-actor-with-few-files) at 0.7 s, and every tenth of a second would add to that.
**The two targets exclude each other, and the seconds lost were chosen.** `--interval` makes the other choice for one actor.

## The limit

From `perf` on all of those cores, at 0.7 s. The steps that each changed byte must pass, in thousandths of a core:

| Step | |
|---|---|
| Reading it from the actor | 14 |
| Out of the stage, zero test, hash and print | 13 |
| Encoding, and decoding to check | 22 and 8 |
| Sending three copies, with TLS | 14 |
| The stores' receiving and writing them | 22 |
| The follower's fetch, at both ends | 15 |
| Two scans of the page tables, which follow the size and not the change | 20 |

That is 128, against a target of 260. The other 350 are mostly each cut's fixed work, in parts of under 3% each, and the waking of threads.
An empty cluster's share is two thirds the stores', mostly Raft's heartbeats. A further 35 in these runs, and in any short benchmark, are the stores' first scrub, which comes a minute after their start and then daily.

**Compaction** had not begun in any of those runs. Two typical agents of 256 MiB, 2.5 minutes old, uploaded 4.1 MB/s for 3.4 of cuts, so it adds a fifth to the bytes. Fetching and decoding for it took the worker 9 of 170.

| Reasoned about, with those figures | At most | Why not |
|---|---|---|
| Cuts to the follower every 0.7 s, and a commit every 5 s | About 5% | The owner's cut is the larger cost, and stays. The stores would save about 95, and the follower's receiving and the repacking cost about 70 by our estimate. A death would then wait for an upload, as a hot actor's does for 0.9 s |
| Idle actors that write files every 1.2 s | 6% | It takes half a second from those that have 0.7 to spare on one machine, and none between machines |
| The kernel's quick scan, which tests one bit | 3% | It does not report a page table that has gone, so a pause cannot rely on it |
| MinLZ's level 4 for memory | 1.5% | A hot actor's pages decode slower |
| Half as many collections | 1% | The worker's extra memory misses its target already |

## Attempt to break it, by a model that had not written it

Nothing broke. Ticking actors did one thing every 7 s or so, six times each. The next commit came within 0.7 s of a write to a file or through a mapping, a `mkdir`, a `chmod`, a short computation, a rewrite of 20 MiB, and a late answer to a request.
A small write to a sandbox's tmpfs counts as memory, and waited up to 4.2 s. States as deltas came through [failovers, forks, rollbacks and `fsck`](hot-cuts.md#attempt-to-break-it-by-a-model-that-had-not-written-it) on a cluster. A store was not recovered there.
The model tests of generations and of recovery had only states too small for a delta. Half of their runs now have large ones, and pass.

## Figures of version 5

The processor time of the worker, its helpers and the block server for one checkpoint, upload included, less what they use with no actor. Each program wakes ten times a second and has `--interval 1s`.
Two runs of 20 s on 8 cores and tmpfs. An actor that has not run is not cut.

| | ms |
|---|---|
| Python with 600,000 objects | 4 to 8 |
| Node with 1.5 million | 16 to 21 |
| Node with 10 million, about 1 GiB | 34 to 41 |

On version 3, each of 24 resting actors added 18 MB to the resident memory of Stet's processes, 12 in its block server and 6 in the worker.
