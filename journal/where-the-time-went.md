# Where the time went in version 7

When a busy fleet's worker dies, half of its actors lose under 3.7 s on Stet's own store, and under 5.4 s on one that acts as a cloud's S3. That is 2.3 and 3.4 times the limit.
The last tenth lose 19 to 289 s. **The target of 5 s at p99 is missed by far:** it is 120 and 111 s, where the run before had 40 and 29.
The machines' hosts withheld twice as much processor time as in that run. But [in turn on the same machines](#the-two-builds-in-turn), on S3, this build lost more than the earlier one in three runs of three, so part of the difference is probably a regression.

## The questions

| Question | Why a shared machine cannot answer it | Smallest cluster |
|---|---|---|
| Why do bursting agents lose 21 to 45 s, and age their neighbours' cuts? | It needs 32 quiet cores, and every node's logs. | One machine of 32 cores |
| Did de328d9d cost a hot actor a second? Which way to store a takeover's cut is best? | The differences need many deaths on quiet cores. | Eight machines of 8 cores |
| Where does a death's time go when the dead worker's actors scatter over busy workers? | On one machine links cost nothing, and successors share cores and a disk. | Two reference workers' actors on 18 workers, and a store that holds them |
| Do the quicker cuts and takeovers reach 5 s on both kinds of store, and what is next? | The same | The same, after a rehearsal of the scripts on nine small machines |
| What do hot actors' cuts and slow rebuilds wait for? | One machine has not shown either. | A third of that fleet on each store, with each step logged |
| Does an acknowledged checkpoint outlive [a power cut](#power-cuts) of workers, or of the whole store? | A killed process keeps its unsynced writes. | Three workers and six store nodes, of 2 to 4 cores |
| What does the finished release lose, at that pace and at a calmer one? | As for the third | As for the third |
| Did b3655e5b lose more than adeca46f on S3 because of its changes, or of its machines? | As for the third | Two fleets of half that size, which swap builds |

The first three took 294 core-hours, the fourth 155, the next three 316, and the last 72. [The emulated fleets](control-at-scale.md#450000-actors) took 200.

## The job

**It is not the full size.** The largest machines that we could join had 8 cores, 32 GiB and 24 GB of disk, so a worker began with 8 or 9 actors in place of 75. Hot agents had 2 GiB of files in place of 5.
152 agents of 1 GiB in C, Node and Python ran on 18 such workers in three zones: 86 idle or ticking, 52 typical, 6 hot and 8 bursting. None read a model's replies. The store had 24 machines of 3 cores, or of 2 for `--as-s3`, and there was one controller.
Each worker in turn was cut off, one every 25 s, and returned empty. Its actors stayed where they had gone, so later deaths met up to 22. Then three workers were drained at once.

    HOT_FILES=2048 test/fleet/deaths.sh run DIR HOST START RESULTS LINK DISK    # on every machine at once
    fleet account RESULTS

That pace is harsher than a fleet's: some actors lost their follower, or their worker, 25 s before the measured death.
The machines were VMs on shared hosts. We left out the 4 of 40 whose hosts withheld most at the start. During the runs the others withheld 1.0 of a worker's 8 cores on average, and up to 3.0. Links were tunnels that used 0.3 of a worker's cores. Each table is from one run of b3655e5b, and both ran at once.

## The table

| Seconds | The limit | Own store: half, 90%, last | `--as-s3` |
|---|---|---|---|
| Lost | 1.6 | 3.7, 19, 289 | 5.4, 36, 250 |
| Silence | 1.5; 2.7 for a hot one | 2.2, 9.8, 27 | 5.9, 15, 41 |
| Lost, weighted 60/36/4: median and p99 | | 3.6 and **120** | 5.3 and **111** |
| Silence, likewise | | 2.1 and 21 | 5.0 and 29 |
| Failovers; those of hot or bursting agents; those that lost 5 s or less | | 213; 19; 140 | 221; 24; 94 |

The limit is computed. The lease takes 1.5 s. A GiB of memory costs 0.8 core-seconds and 2 GiB of page cache 3, which eight cores finish during the lease. A link that carries 1.1 GB/s keeps even a hot actor's cut about 0.1 s old.
A hot actor is heard only after its backlog of about 1.3 GB has crossed that link once.

Every agent's check of its state passed in both runs. But both ended with errors, and the figures lean to the good side:

- The benchmark waits 120 s for an agent to regain its rate, and three had not. So the own store's p99 is a lower bound.
- On the own store, three deaths with 55 agents have no figures, since some agents had not told their rates by then. So the planned 20 hot or bursting failovers were not reached.
- On S3, seven quick failovers have none, since they answered over a second before the benchmark saw their worker listed as dead.

### Stet's own store

| Half, 90%, last; seconds from the death | Age of the cut | Listed as dead | First turn | Heard | 90% of its rate | Lost |
|---|---|---|---|---|---|---|
| ticking (47) | 1.2, 2.2, 2.4 | 1.7, 1.8, 6.6 | 1.8, 4.0, 6.0 | 2.0, 9.2, 18.8 | 2.0, 10.1, 18.8 | 3.9, 10.2, 19.8 |
| idle (80) | 1.3, 1.5, 1.6 | 1.7, 6.6, 6.6 | 1.6, 3.7, 7.3 | 1.7, 6.6, 8.0 | 1.7, 6.7, 13.9 | 3.0, 6.8, 15.0 |
| typical (67) | 0.5, 1.2, 2.0 | 1.7, 6.6, 6.6 | 2.7, 11.9, 26.7 | 2.9, 12.2, 27.0 | 4.4, 36.1, 120.2 | 4.7, 36.6, 120.7 |
| bursting (10) | 3.7, 63.5, 66.2 | 1.6, 1.9, 6.6 | 2.1, 7.3, 9.0 | 6.8, 12.8, 16.4 | 2.1, 7.3, 9.0 | 5.8, 67.8, 72.5 |
| hot (9) | 6.8, 268.0, 268.0 | 1.7, 6.6, 6.6 | 2.5, 21.4, 21.4 | 9.8, 21.5, 21.5 | 12.0, 21.4, 21.4 | 19.2, 289.4, 289.4 |
| all (213) | 1.0, 2.3, 268.0 | 1.7, 6.6, 6.6 | 1.9, 6.8, 26.7 | 2.2, 9.8, 27.0 | 2.1, 13.3, 120.2 | 3.7, 19.1, 289.4 |

Each machine's counters were read five times a second. A step goes to the lease until that has ended, and then to the first of processors, link and disk that was 70% used. Withheld processor time counts as computing.

| The successor was | Mean (s) | waiting for the lease | computing | on its link | on its disk | waiting for the commit | waiting otherwise |
|---|---|---|---|---|---|---|---|
| Up to 90% | 4.0 | 50% | 44% | 0% | 1% | 1% | 4% |
| The last tenth | 39.5 | 6% | 81% | 0% | 1% | 0% | 12% |

The mean worker used 3.2 cores, 1.6 of them the worker's own process. It wrote 128 MB/s and sent 74.

### `--as-s3`

| Half, 90%, last; seconds from the death | Age of the cut | Listed as dead | First turn | Heard | 90% of its rate | Lost |
|---|---|---|---|---|---|---|
| ticking (27) | 1.6, 2.5, 9.8 | 3.5, 3.6, 3.6 | 2.8, 5.4, 18.5 | 8.7, 15.3, 18.7 | 8.7, 16.6, 19.1 | 9.9, 20.4, 24.6 |
| idle (91) | 1.2, 1.3, 2.3 | 2.3, 3.8, 4.2 | 2.2, 3.6, 10.0 | 2.9, 8.1, 15.2 | 3.2, 8.6, 34.4 | 4.3, 9.5, 35.5 |
| typical (79) | 0.6, 10.6, 74.5 | 3.1, 3.8, 4.2 | 3.9, 15.9, 32.3 | 8.2, 19.7, 32.4 | 5.2, 40.2, 122.3 | 6.3, 51.9, 122.7 |
| bursting (13) | 6.9, 158.0, 209.8 | 3.1, 3.8, 4.2 | 3.0, 22.6, 40.5 | 11.5, 22.6, 40.7 | 3.0, 22.6, 40.5 | 15.1, 161.7, 250.3 |
| hot (11) | 12.9, 67.0, 114.7 | 2.8, 3.8, 4.2 | 2.2, 3.4, 6.8 | 12.5, 16.6, 28.2 | 11.3, 42.7, 87.2 | 48.2, 110.8, 135.0 |
| all (221) | 1.2, 6.8, 209.8 | 2.8, 3.8, 4.2 | 2.9, 8.7, 40.5 | 5.9, 14.9, 40.7 | 4.1, 20.5, 122.3 | 5.4, 35.5, 250.3 |

| The successor was | Mean (s) | waiting for the lease | computing | on its link | on its disk | waiting for the commit | waiting otherwise |
|---|---|---|---|---|---|---|---|
| Up to 90% | 7.5 | 35% | 43% | 0% | 1% | 12% | 9% |
| The last tenth | 44.0 | 7% | 80% | 0% | 1% | 2% | 10% |

The mean worker used 3.3 cores, 1.5 of them the worker's own process. It wrote 132 MB/s and sent 77.

### Why the last ones were last

19 failovers on the own store and 35 on S3 lost over 20 s. For 47 of those, the worker at fault had 6 of its 8 cores busy or withheld, or over 1.5 withheld.

| Who | Lost | Why |
|---|---|---|
| 28 that ran soon, most of them typical | Up to 123 | **A slower machine, or more work.** They stayed under 90% of their earlier rate on their successor. The measure counts all of that time as lost |
| The worst on the own store, a hot agent | 289 | **A slower machine.** Its owner's host withheld 3.4 cores, and one spool took 43 s. Its follower was replaced four times, three times for being slow, and it went back to a generation of 268 s before |
| The worst on S3, a bursting agent | 250 | **Its follower's cut was given up,** after 31 s of upload on a saturated successor of six actors. It went back to a generation of 210 s before |
| 16 others with an old cut | Up to 162 | **A saturated owner,** in those that we looked at. Steps took seconds each, and some cuts failed. The owner then blamed its follower: hot and bursting actors had 31 replaced as slow on the own store, and 25 on S3. Each new one had to be sent all that the store lacked |
| 8 others | 20 to 45 | **A slow rebuild,** of 12 to 27 s in seven of them. Those that we [traced on a smaller fleet](followers-on-s3.md#keeping-a-follower) read from the store, since their follower was new |

**Three leases ended falsely** on S3, and none on the own store. We did not trace them.
About 1,450 pauses on the own store, and 1,650 on S3, took more than 100 ms. The longest took 0.9 and 5.5 s.

### The drain

On S3, 51 agents left in 99 s. The blackout was 1.5 s at the median for idle ones and 1.9 for typical ones, and 4.3 at worst. The target is 0.25 s.
On the own store, one of 31 agents had not left within the benchmark's 120 s, so there are no figures.

### A calmer pace

This is another job than the one above, and ran on the own store's machines straight after it. A worker died every 45 s. Each got its agents back by live moves, as new actors would fill it in a real fleet, so a death met 7 to 13.

    HOT_FILES=2048 PERIOD=45 REFILL=22 DRAINED=0 test/fleet/deaths.sh run DIR HOST START RESULTS LINK DISK

| Failovers; hot or bursting; 5 s or less | Lost: half, 90%, last | Weighted: median and p99 | Silence, weighted | Cores withheld |
|---|---|---|---|---|
| 178; 17; 130 | 3.3, 22, 180 | 3.2 and **121** | 2.0 and 22 | 1.4, and up to 4.4 |

Idle agents lost 5.9 s at worst, no lease ended falsely, and no cut was given up. **But the tail stayed,** so the pace is not its only cause. Of the 20 that lost over 20 s, 15 ran soon and stayed under their earlier rate, and four hot or bursting ones had cuts of 59 to 122 s.
Three agents have no figures, as they were being moved around their worker's death. We ended the run during the last moves, before the agents' checks. It was not run on S3.

### The two builds in turn

Two fleets, A and B, each had 9 workers of 8 cores, 12 store nodes of 2, and a controller. In each of three rounds one ran adeca46f and the other b3655e5b, and then they swapped. The benchmark was b3655e5b's for both.

    ACTORS=72 BURSTING=4 HOT_FILES=2048 DEATHS=9 DRAINED=0 WARM_UP=110 AS_S3=true test/fleet/deaths.sh run DIR HOST START RESULTS LINK DISK

| Build | Fleet, round | Failovers | Lost: half, 90%, last | Weighted: median and p99 | Lost over 20 s | A typical rebuild's median | False deaths | Cores withheld: mean and worst worker |
|---|---|---|---|---|---|---|---|---|
| adeca46f | A, 1 | 118 | 10.3, 31, 121 | 9.6 and 100 | 22 | 4.5 | 0 | 0.6, 3.3 |
| adeca46f | B, 2 | 125 | 5.1, 17, 74 | 4.9 and 74 | 7 | 2.9 | 0 | 0.2, 0.6 |
| adeca46f | A, 3 | 119 | 7.0, 25, 114 | 6.7 and 79 | 16 | 4.9 | 0 | 0.3, 0.6 |
| b3655e5b | B, 1 | 89 | 13.7, 39, 141 | 12.2 and 127 | 30 | 6.2 | 1 | 0.2, 0.5 |
| b3655e5b | A, 2 | 129 | 11.1, 49, 110 | 10.0 and 107 | 43 | 8.9 | 0 | 0.5, 2.3 |
| b3655e5b | B, 3 | 105 | 10.1, 47, 125 | 7.4 and 95 | 33 | 11.0 | 0 | 0.1, 0.2 |

**It is probably a regression.** The newer build lost more in every round and on both fleets, though its hosts withheld no more. 33% of its failovers lost over 20 s, against 12%.
Three runs each do not give its size, and the weighted figures overlap. The older build's p99 was also far above its earlier 29 s. This fleet is harsher, as a death's actors have half as many successors, so it cannot say how much of 29 against 111 is the build's.

We suspect [keeping followers](followers-on-s3.md#keeping-a-follower) (2927b279), but did not run it apart here, and the one larger run without it lost more. A death's busiest successor took 65 to 67% of its actors, against 58 to 59%, and at times every busy one. Only the newer build's runs evicted actors, 3 to 6 times each.

Every agent's check of its state passed in all six runs. The newer build's figures lean to the good side:

- Three hot or bursting agents were silent for over a minute, and have no figures. The older build had none such.
- Two of its deaths have no figures, since the agents' rates were not known in time, or one gave no reply.
- One idle agent has none, since it was moved again before the benchmark looked. With each build, one agent was not taken over before its worker returned.

## Power cuts

[`check watch`](../test/check/README.md) kept 37 actors busy on three workers and six store nodes in three zones, with one controller. It recorded each acknowledged checkpoint, and what the actor had counted by then.
A cut killed all of a machine's processes and dropped its unsynced writes, as a file that we never synced showed. Direct writes stayed, and no block was torn. The node was started again some seconds later, with a new boot id, and with no operator's step.

| Build | Cuts of one worker; all workers; all store nodes; all of those and the controller | Acknowledged checkpoints | Lost | Silence around a failover: median and worst | Other promises |
|---|---|---|---|---|---|
| 31df3077 | 2; 1; 2; 3 | 7,135 | None | 11 and 16 s | Kept |
| b3655e5b | 3; 2; 4; 4 | 10,614 | **None** | 11 and 22 s | **Short pauses was broken,** with a p99 of 137 ms. The rest were kept |

Neighbours and connections were not tested. The first run's pauses had a p99 of 44 ms, on other machines. We did not find why the second's were longer.

## The next bottlenecks, in order

| | What | Evidence | To try |
|---|---|---|---|
| 1 | The machines | Hosts withheld 0.4 to 1.4 cores of a worker in different runs, and up to 4.4. No gain of less than that shows | Repeat on hosts that withhold nothing. Find [the probable regression](#the-two-builds-in-turn) by running builds in turn |
| 2 | A saturated owner's cuts | A hot actor's cut on its follower was 7.6 s old at the median and 55 at p99, and on S3 5.1 and 38 | Replace a follower only if the wait was for it. Move actors off a saturated worker: nothing does |
| 3 | The successor's processors | Saturated for four fifths of the last tenth's time. Stet uses over half of a worker's busy cores | Count withheld time as load when followers are chosen |
| 4 | The upload before a hot actor is heard | 1 to 2 GB in 3 to 15 s, and one cut given up | Bound the backlog. Give no cut up for a generation that is older than the wait |
| 5 | The lease | A third to half of the time of nine failovers in ten | Only once none ends falsely |
| 6 | Idle actors' cadence | Their cuts are 1.2 to 1.3 s old, where they were 0.4 | It pays for their processor time, so keep it |

## Earlier runs

The first four had a death every 35 s, 6 bursting agents, and fewer deaths, so fewer actors on each worker. No difference between two rows is one change's gain.

| Build | Store | Failovers | Lost, weighted: median and p99 | False deaths | |
|---|---|---|---|---|---|
| ed417a44, before the one save path | Own | | 6.1 and 108 | 11 | 225 actors on 16 workers |
| 277e24f2, its first form | Own | | 4.4 and over 400 | 1 | Three store nodes were saturated, and 20 of 68 uploads given up |
| dbaf8c04 | Own | 129 | 2.6 and 36 | 1 | Followers lacked disk |
| d6e8d758 | `--as-s3` | 166 | 8.0 and 120 | 8 | Followers refused 565 deliveries. Two actors had no saved generation. One successor took 11 to 14 of a death's actors |
| 5a891f55, at the present pace | `--as-s3` | 256 | Unweighted, 6.2 at the median and 122 at worst | 3 | The store filled up, and the run was ended before the agents' checks |
| adeca46f | Own | 264 | 3.4 and 40 | 1 | Hosts withheld 0.5 cores. The worst lost 86 s, and a typical agent's blackout in the drain was 0.85 s |
| adeca46f | `--as-s3` | 219 | 4.0 and 29 | 2 | Hosts withheld 0.4 cores. The worst lost 78 s, and that blackout was 1.5 s |
| b3655e5b without [keeping followers](followers-on-s3.md#keeping-a-follower), after the table's run on the same machines | `--as-s3` | 223 | 8.7 and 123 | 3 | Hosts withheld 1.4 cores. One cut was given up, two agents were silent for over a minute, and one's check ran out of time |

Each found faults that no run on one machine had shown:

| Seen | Cause | Changed by |
|---|---|---|
| Workers lost their leases, and pauses took up to 8.5 s | [A rush that could not end](bugs/a-rush-that-cannot-end.md). We first blamed the links. | 128c2f17. The longest pause was then 0.5 s, and 1.5 on `--as-s3`. |
| Typical actors were rebuilt in 13 to 19 s | Six went to one empty worker and not to their followers, and filled its link. | 05270b23 |
| Cuts that were worth 100 to 425 s were given up after 30 | A slow store had narrowed the upload window to 2 MiB, which takeovers shared: 12 to 20 MB/s. | e1ee9467 |
| An actor was not saved in its first 175 s | Its first cut waited behind commits of cuts that a follower had. | b69bf394 |
| An idle actor's cut was 76 s old | It was not cut until its memory had been loaded, which yielded to all else on a saturated worker. | 661b8345 |
| Hot actors' cuts were 13 to 25 s old | [Their followers were replaced](followers-on-s3.md#scattering-a-death) before they could catch up. | A longer patience. It was [not the only cause](followers-on-s3.md#keeping-a-follower) |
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
