# Where the time goes

When a busy fleet's worker dies, half of its actors lose under 3.6 s on Stet's own store, and under 4.1 s on one that acts as a cloud's S3. That is 2.3 and 2.6 times the limit.
The last tenth lose 11 to 86 s. **The target of 5 s at p99 is missed by far:** it is 40 and 29 s.

## The questions

| Question | Why a shared machine cannot answer it | Smallest cluster |
|---|---|---|
| Why do bursting agents lose 21 to 45 s, and age their neighbours' cuts? | It needs 32 quiet cores, and every node's logs. | One machine of 32 cores |
| Did de328d9d cost a hot actor a second? Which way to store a takeover's cut is best? | The differences need many deaths on quiet cores. | Eight machines of 8 cores |
| Where does a death's time go when the dead worker's actors scatter over busy workers? | On one machine links cost nothing, and successors share cores and a disk. | Two reference workers' actors on 18 workers, and a store that holds them |
| Do the quicker cuts and takeovers reach 5 s on both kinds of store, and what is next? | The same | The same, after a rehearsal of the scripts on nine small machines |
| What do hot actors' cuts and slow rebuilds wait for? | One machine has not shown either. | A third of that fleet on each store, with each step logged |
| Does an acknowledged checkpoint outlive a power cut of workers, or of the whole store? | A killed process keeps its unsynced writes. | Three workers and six store nodes, of 2 cores each |

The first three took 294 core-hours. The last took 155, and [the emulated fleets](control-at-scale.md#450000-actors) 185.

## The job

**It is not the full size.** The largest machines that we could join had 8 cores, 32 GiB and 24 GB of disk, so a worker began with 8 or 9 actors in place of 75. Hot agents had 2 GiB of files in place of 5.
152 agents of 1 GiB in C, Node and Python ran on 18 such workers in three zones: 86 idle or ticking, 52 typical, 6 hot and 8 bursting. None read a model's replies. The store had 24 machines of 3 cores, or of 2 for `--as-s3`, and there was one controller.
Each worker in turn was cut off, one every 25 s, and returned empty. Its actors stayed where they had gone, so later deaths met up to 21. Then three workers were drained at once.

    HOT_FILES=2048 test/fleet/deaths.sh run DIR HOST START RESULTS LINK DISK    # on every machine at once
    fleet account RESULTS

That pace is harsher than a fleet's: some actors lost their follower, or their worker, 25 s before the measured death.
The machines were VMs on shared hosts. We left out the 4 of 40 whose hosts withheld most at the start. Links were tunnels that used 0.3 of a worker's cores. Each table is from one run of adeca46f, and both ran at once.

## The table

| Seconds | The limit | Own store: half, 90%, last | `--as-s3` |
|---|---|---|---|
| Lost | 1.6 | 3.6, 11.3, 86 | 4.1, 13.0, 78 |
| Silence | 1.5; 2.7 for a hot one | 2.4, 7.2, 23 | 3.0, 10.3, 20 |
| Lost, weighted 60/36/4: median and p99 | | 3.4 and **40** | 4.0 and **29** |
| Silence, likewise | | 2.3 and 15 | 2.9 and 17 |
| Failovers; those of hot or bursting agents; those that lost 5 s or less | | 264; 24; 171 | 219; 17; 141 |

The limit is computed. The lease takes 1.5 s. A GiB of memory costs 0.8 core-seconds and 2 GiB of page cache 3, which eight cores finish during the lease. A link that carries 1.1 GB/s keeps even a hot actor's cut about 0.1 s old.
A hot actor is heard only after its backlog of about 1.3 GB has crossed that link once.

Every agent's check passed in both runs. No follower refused a cut for lack of disk, and no takeover gave its cut up. With `--as-s3`, the planned 20 hot or bursting failovers were not reached, as two false deaths had emptied workers before their turns.

### Stet's own store

| Half, 90%, last; seconds from the death | Age of the cut | Listed as dead | First turn | Heard | 90% of its rate | Lost |
|---|---|---|---|---|---|---|
| ticking (58) | 1.0, 2.1, 2.3 | 1.6, 4.6, 5.5 | 2.0, 5.7, 9.7 | 2.1, 6.1, 16.9 | 2.2, 6.3, 16.9 | 3.6, 7.1, 16.1 |
| idle (88) | 1.0, 1.5, 1.6 | 1.7, 4.6, 5.5 | 1.9, 5.7, 7.2 | 1.9, 5.7, 7.2 | 1.9, 5.8, 8.3 | 3.3, 5.6, 7.9 |
| typical (94) | 0.5, 1.7, 11.9 | 1.6, 4.6, 5.5 | 2.3, 7.0, 14.3 | 2.5, 7.4, 14.6 | 2.5, 8.3, 85.9 | 3.2, 8.8, 86.0 |
| bursting (14) | 10.8, 33.5, 40.7 | 1.6, 5.5, 5.5 | 4.3, 9.8, 22.6 | 5.6, 9.9, 22.8 | 4.3, 9.8, 22.6 | 13.3, 38.3, 50.4 |
| hot (10) | 9.7, 41.2, 55.9 | 1.7, 4.1, 4.6 | 2.1, 4.4, 6.1 | 10.0, 15.0, 16.3 | 7.4, 12.5, 32.8 | 32.5, 47.3, 67.0 |
| all (264) | 0.9, 2.3, 55.9 | 1.7, 4.6, 5.5 | 2.1, 5.8, 22.6 | 2.4, 7.2, 22.8 | 2.4, 6.8, 85.9 | 3.6, 11.3, 86.0 |

Each machine's counters were read five times a second. A step goes to the lease until that has ended, and then to the first of processors, link and disk that was 70% used. Withheld processor time counts as computing.

| The successor was | Mean (s) | waiting for the lease | computing | on its link | on its disk | waiting for the commit | waiting otherwise |
|---|---|---|---|---|---|---|---|
| Up to 90% | 3.4 | 68% | 21% | 0% | 1% | 1% | 8% |
| The last tenth | 14.7 | 19% | 68% | 2% | 1% | 2% | 9% |

The mean worker used 3.5 cores, 1.9 of them Stet's, and its host withheld 0.5 more. It wrote 157 MB/s and sent 83.

### `--as-s3`

| Half, 90%, last; seconds from the death | Age of the cut | Listed as dead | First turn | Heard | 90% of its rate | Lost |
|---|---|---|---|---|---|---|
| ticking (36) | 1.5, 2.3, 2.5 | 1.8, 3.4, 3.4 | 2.1, 2.9, 6.2 | 2.8, 10.7, 17.4 | 3.0, 10.7, 17.7 | 4.4, 12.3, 18.5 |
| idle (89) | 1.2, 1.3, 1.5 | 2.1, 3.5, 3.5 | 1.9, 3.2, 8.4 | 2.3, 5.3, 11.0 | 2.4, 5.9, 11.0 | 3.6, 7.2, 12.3 |
| typical (77) | 0.5, 1.0, 3.3 | 2.1, 3.4, 3.5 | 2.5, 11.2, 19.8 | 4.2, 11.2, 19.8 | 4.0, 14.3, 77.5 | 4.8, 14.9, 77.7 |
| bursting (9) | 4.8, 15.2, 15.2 | 1.8, 3.5, 3.5 | 2.2, 18.6, 18.6 | 8.3, 18.6, 18.6 | 2.2, 18.6, 18.6 | 8.9, 21.4, 21.4 |
| hot (8) | 4.6, 17.5, 17.5 | 1.7, 2.5, 2.5 | 1.9, 4.0, 4.0 | 9.8, 12.2, 12.2 | 6.3, 39.8, 39.8 | 10.9, 43.8, 43.8 |
| all (219) | 1.2, 2.2, 17.5 | 2.1, 3.4, 3.5 | 2.0, 6.6, 19.8 | 3.0, 10.3, 19.8 | 2.7, 11.0, 77.5 | 4.1, 13.0, 77.7 |

| The successor was | Mean (s) | waiting for the lease | computing | on its link | on its disk | waiting for the commit | waiting otherwise |
|---|---|---|---|---|---|---|---|
| Up to 90% | 4.2 | 50% | 21% | 0% | 1% | 13% | 13% |
| The last tenth | 19.3 | 13% | 62% | 0% | 1% | 4% | 18% |

The mean worker used 3.3 cores, 1.7 of them Stet's, and its host withheld 0.4 more. It wrote 161 MB/s and sent 103.

### Why the last ones were last

| Who | Lost | Why |
|---|---|---|
| The worst of each run, both typical | 86 and 78 | **More work, on a slower machine.** They ran after 10 and 9 s, and then stayed under 90% of their rate. Each successor used 4 to 6.5 cores for over a minute, while its host withheld up to 2 more |
| Eleven hot and bursting agents on the own store, and five on S3 | 17 to 67 | **An old cut,** of 12 to 56 s. The two owners of the oldest logged no failure. One sent 130 to 180 MB/s for two hot actors that each need about that, with 6 of its 8 cores busy or withheld. At least three others had lost their worker or follower 25 s earlier. We did not trace each age |
| A hot agent in each run | 40 and 44 | **More work.** Its successor's cores were busy with the upload, the refill and its own actors, and it climbed for over 30 s |
| Typical and bursting agents that first ran after 12 to 23 s | 13 to 38 | **A slow rebuild.** On the own store the successor was mostly saturated. On S3 it mostly was not, and we did not find what it waited for |
| All actors of four deaths on the own store | 2.5 to 4 s more | **The lease** was listed as ended after 3.9 to 5.5 s. A worker whose heartbeats are late renews through the store, for 5 s. We infer that this had happened |

**Three leases ended falsely,** one on the own store and two on S3. Each time all eight cores were busy, and even the sampler stood still for over a second. That is [a fault of rushes, since fixed](bugs/rushes-without-a-gap.md). None was [a busy disk's](bugs/a-busy-disk-ended-leases.md).
Over 400 pauses on the own store, and nearly 300 on S3, took more than 100 ms. The longest took 0.7 and 1.2 s.

### The drain

| Blackout: median and worst, in seconds | Own store | `--as-s3` |
|---|---|---|
| Idle and ticking agents | 0.5 and 0.9 | 1.2 to 2.6, and 3.0 |
| Typical ones | 0.85 and 1.6 | 1.5 and 3.1 |
| Hot and bursting ones | 0.6 and 0.6 | 1.2 to 1.5, and 2.9 |
| The whole drain | 29 agents in 38 s | 47 in 106 s |

The target is 0.25 s.

## The next bottlenecks, in order

| | What | Evidence | To try |
|---|---|---|---|
| 1 | False deaths of saturated workers | Three in 36 deaths' time | Trace the stall. Send heartbeats from a process of their own |
| 2 | A hot actor's cut on its follower | Sampled all through the runs, it was 8.4 s old at the median and 51 at p99, and on S3 5.0 and 28 | Log each delivery's time, and each change of follower. Keep sending to the old follower until the new one has a cut |
| 3 | The successor's processors | Saturated for about two thirds of the last tenth's time. Stet uses over half of a worker's cores | Move actors to the workers that have returned empty: nothing does. Repeat on hosts that withhold nothing |
| 4 | The upload before a hot actor is heard | 1.1 to 2.1 GB in 3 to 14 s | Bound the backlog |
| 5 | The lease | Half to two thirds of the time of nine failovers in ten | Only after 1, since a shorter one ends falsely more often |
| 6 | Idle actors' cadence | Their cuts are 1.0 to 1.2 s old, where they were 0.4. That is why the median has risen | It pays for their processor time, so keep it |

## Earlier runs

The runs before these had a death every 35 s, 6 bursting agents, and fewer deaths, so fewer actors on each worker. No difference between two rows is one change's gain.

| Build | Store | Failovers | Lost, weighted: median and p99 | False deaths | |
|---|---|---|---|---|---|
| ed417a44, before the one save path | Own | | 6.1 and 108 | 11 | 225 actors on 16 workers |
| 277e24f2, its first form | Own | | 4.4 and over 400 | 1 | Three store nodes were saturated, and 20 of 68 uploads given up |
| dbaf8c04 | Own | 129 | 2.6 and 36 | 1 | Followers lacked disk |
| d6e8d758 | `--as-s3` | 166 | 8.0 and 120 | 8 | Followers refused 565 deliveries. Two actors had no saved generation. One successor took 11 to 14 of a death's actors |
| 5a891f55, at the present pace | `--as-s3` | 256 | Unweighted, 6.2 at the median and 122 at worst | 3 | The store filled up, and the run was ended before the agents' checks |

Each found faults that no run on one machine had shown:

| Seen | Cause | Changed by |
|---|---|---|
| Workers lost their leases, and pauses took up to 8.5 s | [A rush that could not end](bugs/a-rush-that-cannot-end.md). We first blamed the links. | 128c2f17. The longest pause was then 0.5 s, and 1.5 on `--as-s3`. |
| Typical actors were rebuilt in 13 to 19 s | Six went to one empty worker and not to their followers, and filled its link. | 05270b23 |
| Cuts that were worth 100 to 425 s were given up after 30 | A slow store had narrowed the upload window to 2 MiB, which takeovers shared: 12 to 20 MB/s. | e1ee9467 |
| An actor was not saved in its first 175 s | Its first cut waited behind commits of cuts that a follower had. | b69bf394 |
| An idle actor's cut was 76 s old | It was not cut until its memory had been loaded, which yielded to all else on a saturated worker. | 661b8345 |
| Hot actors' cuts were 13 to 25 s old | [Their followers were replaced](followers-on-s3.md#scattering-a-death) before they could catch up. | A longer patience. The ages above show that it was not the only cause |
| The store filled up | We first took it for a leak. But `--as-s3` keeps three copies, and a listing later showed 134 GiB after 18 deaths. A short store also stopped compacting. | 90ff79c3, and a larger store |

## Bursts

A bursting agent has 1 GiB, and waits for 30 to 60 s. Then eight new processes write 1 GiB of memory and 1 GiB of files in about 4 s, while it rewrites its own state at 300 MiB/s. Half of these agents begin a burst in the 8 s before each death.
Six of them ran beside 24 others on one quiet machine of 32 cores, with one disk of 78 GB. Each build ran in turn with d18bb8b5:

    stet bench --actors 24 --memory 192MiB --files 64MiB --workloads c,node,python --bursting 6 --bandwidth 50MB --workers 4 --windows 0 --drains 0 --rest 20s --deaths 1

| Each run's worst bursting agent lost | d18bb8b5 | The build |
|---|---|---|
| ed417a44, with `--rest 30s` | 28, 21, 72 | 13, 33, 85 |
| db044f62, with the one save path | 23, 35, 52 | 66; one run over our limit of 260 s; one agent silent for over 60 s on a busy host |
| d6e8d758, which commits a burst once | 44, 62 | 28, 73; our time limit ended both before the agents' checks |
| The same with the store on tmpfs | 5.4 | 6.1 |

**The one save path has not improved this case, and more bursting agents are now silent for long.** With d6e8d758, 7 of 12 were silent for over 14 s, against 3 of 12. They wait out an upload that the store cannot take in time.

The store's sharing of the disk causes nearly all of it. Before the one save path:

1. A burst's first cut counted as growth, so the budget let it go whole to the store, and no further cut was taken meanwhile. On tmpfs that aged the actor by 4 to 6 s, and on the disk by up to 46.
2. Three copies of each burst left 4 to 13 GB of dirty pages, and the store stalled: even writes of leases timed out. All of the worker's actors then aged alike, by 7 to 25 s. With the store on tmpfs, typical ones stayed under a second.
3. A takeover's upload went to that same store. 744 MB took 18.5 s, and several ran into the deadline of 30 s.

The one path also writes each burst to a spool and a follower. On this one disk 11 to 12 GB were then free at the least, followers refused cuts, and typical actors aged by up to 54 s, against 21. Our attempt to measure the disk's use by kind failed.

## The second that de328d9d seemed to cost

It was chance. A hot agent of 512 MiB ran alone, on two machines of 8 cores that each ran the builds in turn.

| Mean (standard deviation), in seconds | Deaths | Age of the cut | Death to 90% of its rate |
|---|---|---|---|
| d18bb8b5 | 18 | 2.5 (0.9) | 3.0 (1.3) |
| de328d9d | 19 | 2.2 (1.0) | 2.9 (1.4) |
| db044f62, which thaws before the commit | 18 | 1.7 (0.8) | 2.0 (1.0) |

The comparison of ways to store a takeover's cut failed twice. First its switches did not reach the workers, and then its patch did not apply.
The first attempt is a control: six groups of 10 to 12 deaths of one build had medians of 4.8 to 8.6 s lost. On `--as-s3`, that agent of 1 GiB was heard after 6.7 to 7.3 s, as its 1.0 GB took 5.5 s to store.

## Changes to the benchmark

Agents note their turns five times a second, so work that is done unheard counts. An idle agent only waits for requests, so it counts until it answers. The *silence* is from the death to the first answer.
An agent's memory limit now leaves room to cache its files. Figures from before these changes are not comparable.
