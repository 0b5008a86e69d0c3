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

The only large lever left is the typical actors' cadence, which was not measured. Halving it adds 0.7 s to the seconds that idle and typical actors lose, which have a target of 3 s with a lease of 1.5.
The default stays, and `--interval` makes that trade for one actor.

## Attempt to break it, by a model that had not written it

Nothing broke. Ticking actors did one thing every 7 s or so, six times each. The next commit came within 0.7 s of a write to a file or through a mapping, a `mkdir`, a `chmod`, a short computation, a rewrite of 20 MiB, and a late answer to a request.
A small write to a sandbox's tmpfs counts as memory, and waited up to 4.2 s. States as deltas came through [failovers, forks, rollbacks and `fsck`](hot-cuts.md#attempt-to-break-it-by-a-model-that-had-not-written-it) on a cluster. A store was not recovered there.
The model tests of generations and of recovery had only states too small for a delta. Half of their runs now have large ones, and pass.
