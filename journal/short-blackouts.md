# Short blackouts, and drains that end

**The targets of 0.5 s for a typical actor and 1 s at worst are missed.** In one drain of three workers out of 18 on each store, clients waited this long:

| Seconds | Typical: median | Idle: median | The worst of all | The drain |
|---|---|---|---|---|
| Own store, 40 actors | 0.59 | 0.37 | 1.26 | 48 |
| `--as-s3`, 37 actors | 1.28 | 1.00 | 2.76 | 57 |

Those runs had all five changes below. By their logs they also slowed hot actors from the first round, which [was then taken back](#tried-and-not-kept). Without that, a hot actor's move takes one long round more.

## Where a blackout goes

`test/fleet/deaths.sh` ran on 9 workers of 8 cores with 76 actors of 1 GiB, and then drained two workers. The last row of each store is from the runs above. The figures are medians in ms, from the workers' logs: from the start of the last cut's step to the thaw. Each row is one run on other machines, beside other changes, so small differences mean nothing.

| Typical actors | Last cut | Index | Volume, sandbox, network | Processes | Commit | Read, accept, thaw | All | Worst | Idle ones: all | The drain (s) |
|---|---|---|---|---|---|---|---|---|---|---|
| Own store, b0ca0c0a | 254 | 34 | 128 | 416 | 28 | 108 | 1,007 | 1,437 | 796 | 104 |
| With changes 1 and 2 | 214 | 40 | 101 | 356 | 42 | 102 | 976 | 2,236 | 580 | 67 |
| With 1 to 4 | 255 | 38 | 80 | 336 | 12 | 54 | 1,066 | 3,110 | 499 | Over 120 |
| With all, on 18 workers | 102 | 30 | 56 | 222 | 14 | 36 | 494 | 1,156 | 349 | 48 |
| `--as-s3`, b0ca0c0a | 316 | 36 | 96 | 395 | 66 | 258 | 1,336 | 2,107 | 1,058 | Over 120 |
| With changes 1 and 2 | 336 | 28 | 80 | 363 | 97 | 216 | 1,302 | 7,413 | 826 | 106 |
| With 1 to 4 | 254 | 31 | 79 | 288 | 114 | 194 | 1,071 | 3,681 | 1,099 | 84 |
| With all, on 18 workers | 224 | 37 | 75 | 289 | 86 | 184 | 1,161 | 2,703 | 904 | 57 |

The capture is 5 ms of the last cut. The rest is the upload of 2 to 5 MB, which waits behind other traffic.

**The limit** of this design on those machines is about 0.3 s, and 0.45 on S3. It is the sum of each step's best: 20 ms of last cut, 60 of volume and sandbox, 150 to 190 to copy 1 GiB and rebuild the processes, 30 for two swaps and a read, and 40 more for each of four calls to S3. Several idle actors took 0.28 to 0.33 s.
A lone move on four cores spends 0.33 core-seconds a GiB on that copy.

## Changes

| | Change | Its own gain |
|---|---|---|
| 1 | The target rebuilds on the head that it has just warmed, and accepts from the head that it has just read. The source vets its last cut beside the rebuild. | Four waits for the store in place of seven. A lone actor of 64 MiB on `--as-s3`: 0.46 to 0.51 s before, and 0.33 to 0.39 after, in four moves each |
| 2 | Rounds end by what is left, which the source estimates just before the last cut. A suspension takes one. | A hot actor is slowed one round sooner, and [a burst gets another round](bugs/a-burst-stood-still-in-a-moves-last-cut.md). [A suspension](bugs/a-busy-actors-suspension-became-slower.md) is no longer slower than in 13a1cdef |
| 3 | The source asks the target for a turn. The target gives it once no other actor is stopped and its fetches have ended, and begins none until the thaw. Rounds have a connection of their own. | Eight actors of 192 MiB, two at a time to a target on links of 80 MB/s: medians of 1.58 and 1.57 s before, and 0.78 and 0.43 after. With one at a time, 0.77 and 0.52 against 0.47 and 0.46. Each is one pair of runs, at a load of about 100 |
| 4 | A drain begins with hot actors, and a last cut ranks with small ones. | Not measured apart. A hot actor's cuts had left its neighbours' rounds 3 MB/s for 35 s, and its own move came last |
| 5 | The source too lets its large uploads and deliveries end before the cut, and holds further ones back, if its link queues. | Not measured apart. A last cut of under 1 MB had taken 1.05 s on such a link |

Changes 3 and 5 cost the drain time: a worker's bulk transfers stand still for each blackout, and each piece waits for a second at most. An actor is not cut while it waits for its turn, for 3 s at most.

**A wrong guess.** We first compared the pages in a round's cut with the estimate of what is left. A hot region is cut whole, so every round seemed to shrink, and one move took ten. Both figures now come from the same estimate.
That estimate then missed the routine commits that go on while a slow target warms, and which are not sent to it. They now count as left.

## Tried, and not kept

| Trial | Result |
|---|---|
| Load memory on demand from the preloaded copy, so that it overlaps the commit | The time to the thaw fell by 0.1 to 0.25 s on `--as-s3`, and no client's wait did: 0.79 against 0.78 s for Node, 0.62 against 0.66 for C, and 0.66 against 0.65 for Python. It would only improve the figure. |
| Preload in blocks of 16 MiB, for fewer unmappings in the blackout | Those and the waits for their lock fell from 150 ms of threads' time to 40. The processes took as long: medians of 237 and 234 ms before, and 205 and 250 after. |
| Slow an actor that changes over 40 MiB/s from its first round | It spares a round of 30 to 69 s that leaves as much as it carries: hot actors then moved in 28 to 43 s, where they had taken over 70. But a tester saw such an actor crawl through a whole outage of the store, at a fifth of its rate. It needs the slowing to end while a round makes no progress. Built in 7b1b7a37. |

## What stands in the way

| | Evidence | To try |
|---|---|---|
| The copy of memory is in the blackout | 0.2 to 0.4 s at the median, and up to 2.6 on a busy target | Start init before the last cut, fill it, and give it its root later. Only reasoned about: it changes how every sandbox is built. |
| Uploads lose to all other traffic | Their window aims at 100 ms of queue, that of deliveries at 400, and that of fetches at 1,000. In the drain that did not end, two store nodes were saturated, mostly by reads. A source then sent 40 to 66 MB/s on idle processors, and rounds of 20 MB took 13 s. | Give rounds a share. Move every actor to its follower, which need fetch little. |
| The last cut's upload precedes the rebuild | A quarter of a typical blackout | Offer the cut once the target has its packs. The target must then tell a pack that has yet to arrive from one that is lost. |
| A hot actor's move stores its memory two or three times | It waits for a routine commit under way, once for 35 s. Its first warming fetches memory that is stale. | Call that commit off, and warm only the files. |

**Rounds that do not shrink even when slowed still end in a long blackout,** as the [known issue](../docs/known-issues.md) says. A program that sleeps between its writes loses nothing by running a fiftieth of the time. One that rewrote 2 MiB/s, on its way to a worker that received 1.25, had rounds of 50 to 65 s.
Its last cut now comes about one round sooner than before. Holds that grow until the rounds shrink would trade the one blackout for many stops of up to a second. That was not built.
