# Where the time goes

When a busy fleet's worker dies, half of its actors lose under 2.8 s, which is within twice the limit. The last tenth lose 10 to 39 s. On a store that acts as a cloud's S3 they lose 41 to 131 s.

## The questions

| Question | Why a shared machine cannot answer it | Smallest cluster |
|---|---|---|
| Why do bursting agents lose 21 to 45 s, and age their neighbours' cuts? | It needs 32 quiet cores, and every node's logs. | One machine of 32 cores |
| Did de328d9d cost a hot actor a second? Which way to store a takeover's cut is best? | The differences need many deaths on quiet cores. | Eight machines of 8 cores |
| Where does a death's time go when the dead worker's actors scatter over busy workers? | On one machine links cost nothing, and successors share cores and a disk. | Two reference workers' actors on 18 workers, and a store that holds them |
| Do the quicker cuts and takeovers reach 5 s on both kinds of store, and what is next? | The same | The same, after a rehearsal of the scripts on nine small machines |

They took 294 core-hours. About a quarter of that was clusters that stood idle after their runs.

## The job

**It is not the full size.** The largest machines that we could join had 8 cores, 32 GiB and 24 GB of disk, so a worker began with 8 or 9 actors in place of 75. More such machines were to be had, but the runs were capped at 300 core-hours. Hot agents had 2 GiB of files in place of 5.
150 agents of 1 GiB in C, Node and Python ran on 18 such workers: 86 idle or ticking, 52 typical, 6 hot and 6 bursting. None read a model's replies. The store had 18 machines of 4 cores, and there was one controller.
A worker was cut off every 35 s, and returned without actors. Its actors stayed where they had gone, so later deaths met up to 23.

    HOT_FILES=2048 test/fleet/deaths.sh run DIR HOST START RESULTS LINK DISK    # on every machine at once
    fleet account RESULTS

The machines were VMs on shared hosts, whose processors differ by up to two times. Links were tunnels that used 0.4 of a worker's cores. Each table is from one run.

## The table: dbaf8c04 on Stet's own store

| Seconds | The limit | Half | 90% | Last |
|---|---|---|---|---|
| Lost | 1.6 | 2.8 | 8.8 | 39.2 |
| Silence | 1.5; 2.7 for a hot one | 1.9 | 4.5 | 14.4 |

Weighted 60/36/4, the agents lost 2.6 s at the median and **36 s at p99**. Their silence was 1.8 and 9.4 s.

The limit is computed. The lease takes 1.5 s. A GiB of memory costs 0.8 core-seconds and 2 GiB of page cache 3, which eight cores finish during the lease. A link that carries 1.1 GB/s keeps even a hot actor's cut about 0.1 s old.
A hot actor is heard only after its backlog of about 1.3 GB has crossed that link once.

| Half, 90%, last; seconds from the death | Age of the cut | Listed as dead | First turn | Heard | 90% of its rate | Lost |
|---|---|---|---|---|---|---|
| ticking (25) | 1.6, 3.7, 4.4 | 1.5, 1.6, 1.6 | 1.7, 2.5, 2.9 | 1.8, 2.8, 3.5 | 1.8, 3.1, 3.8 | 3.6, 6.3, 7.3 |
| idle (44) | 0.3, 0.6, 1.0 | 1.5, 1.8, 1.8 | 1.6, 2.1, 2.8 | 1.7, 2.1, 2.9 | 1.7, 2.5, 3.6 | 2.1, 3.0, 3.8 |
| typical (49) | 0.4, 1.0, 2.1 | 1.5, 1.8, 1.8 | 1.7, 3.4, 5.7 | 2.1, 3.5, 5.8 | 2.3, 10.0, 38.8 | 2.8, 10.3, 39.2 |
| bursting (5) | 2.4, 26.8, 26.8 | 1.5, 1.8, 1.8 | 1.6, 4.6, 4.6 | 5.3, 6.3, 6.3 | 1.6, 4.6, 4.6 | 4.4, 31.5, 31.5 |
| hot (6) | 6.9, 15.5, 15.5 | 1.5, 1.6, 1.6 | 1.6, 3.3, 3.3 | 8.7, 14.4, 14.4 | 5.7, 17.4, 17.4 | 16.5, 21.9, 21.9 |
| all (129) | 0.5, 3.0, 26.8 | 1.5, 1.6, 1.8 | 1.7, 2.5, 5.7 | 1.9, 4.5, 14.4 | 1.8, 5.7, 38.8 | 2.8, 8.8, 39.2 |

Each machine's counters were read five times a second. A step goes to the lease until that has ended, and then to the first of processors, link and disk that was 70% used. Withheld processor time counts as computing.

| The successor was | Mean (s) | waiting for the lease | computing | on its link | on its disk | waiting for the commit | waiting otherwise |
|---|---|---|---|---|---|---|---|
| Up to 90% | 2.4 | 61% | 29% | 0% | 0% | 2% | 8% |
| The last tenth | 16.0 | 9% | 75% | 0% | 2% | 4% | 10% |

The mean worker used 2.9 cores, 1.7 of them Stet's, and its host withheld 0.85 more. It wrote 153 MB/s and sent 82.

| The last twelve | Lost | Why they were last |
|---|---|---|
| Six typical agents | 10 to 39 | **A slower machine, or more work.** They ran after 1.5 to 5.2 s, and stayed under 90% of their rate on a saturated successor. The hosts of the worst two withheld 2 to 4 of 8 cores. |
| Four hot agents and a bursting one | 14 to 31 | **An old cut,** of 7 to 27 s. For four of them, a follower had refused cuts for lack of disk at some time in the run. We did not trace each age. |
| A hot agent | 22 | **More work.** Its successor used 6 cores for the upload, the refill and its own actors, and it climbed for 16 s. |

Every agent's check passed. The twelfth death gave no figures, as the driver asked for a loss before the leader had listed it. One worker lost its lease without being cut off.

## The same on `--as-s3`: d6e8d758

Fifteen deaths on other machines, whose hosts withheld 1.1 cores of the mean worker. Weighted, the agents lost 8.0 s at the median and **120 s at p99**. Their silence was 6.1 and 45 s.

| Half, 90%, last | Age of the cut | Listed as dead | First turn | Heard | 90% of its rate | Lost |
|---|---|---|---|---|---|---|
| ticking (27) | 2.5, 3.7, 4.0 | 1.8, 1.9, 1.9 | 2.5, 7.8, 10.0 | 2.7, 19.7, 27.6 | 2.9, 19.7, 27.6 | 6.6, 22.2, 31.2 |
| idle (62) | 0.4, 1.2, 2.1 | 1.9, 2.0, 2.0 | 3.3, 8.6, 22.5 | 4.6, 10.9, 22.8 | 4.8, 10.9, 28.2 | 5.4, 11.9, 28.6 |
| typical (64) | 0.7, 5.6, 20.9 | 1.8, 1.9, 2.0 | 7.6, 33.3, 44.8 | 7.7, 33.5, 45.0 | 10.4, 41.2, 120.4 | 17.5, 42.1, 120.5 |
| bursting (6) | 10.1, 86.0, 86.0 | 1.7, 1.9, 1.9 | 15.8, 18.2, 18.2 | 16.1, 18.2, 18.2 | 16.0, 23.3, 23.3 | 25.9, 105.7, 105.7 |
| hot (7) | 42.3, 129.4, 129.4 | 1.8, 2.0, 2.0 | 2.0, 33.4, 33.4 | 13.0, 33.4, 33.4 | 11.0, 54.2, 54.2 | 56.9, 131.5, 131.5 |
| all (166) | 0.6, 7.2, 129.4 | 1.8, 1.9, 2.0 | 5.4, 19.8, 44.8 | 6.3, 22.4, 45.0 | 6.9, 30.0, 120.4 | 9.1, 37.2, 131.5 |

| The successor was | Mean (s) | waiting for the lease | computing | on its link | on its disk | waiting for the commit | waiting otherwise |
|---|---|---|---|---|---|---|---|
| Up to 90% | 9.8 | 17% | 49% | 0% | 3% | 6% | 25% |
| The last tenth | 46.6 | 4% | 70% | 0% | 1% | 2% | 23% |

- **Two actors started again from scratch,** 86 and 121 s after they were created. By the logs, neither had been saved yet. We did not trace why. Their two deaths are missing from the table, which flatters it.
- **The actors did not scatter.** One successor took 11 or 14 of a death's actors. Five typical ones there were rebuilt in 24 to 39 s, while it received 26 to 196 MB/s and its host withheld up to half of its cores.
- **Followers refused 565 deliveries for lack of disk,** and hot cuts were up to 129 s old. A later fix, fd8e3315, stops one way in which a copy on S3 grew without bound. The run was not repeated with it.
- **Eight leases ended falsely.** We looked at four. In three the worker's disk was 100% busy while most cores were idle, and in one the host withheld five cores.
- 149 agents passed their checks. The last one's request was cut short, at about the time of a false death.

## Two earlier runs

| Build | Workers and actors | Store | Lost, weighted: median and p99 | False deaths | Uploads given up |
|---|---|---|---|---|---|
| ed417a44, before the one save path | 16 and 225 | 24 of 2 cores | 6.1 and 108 | 11 | 1 of 51 |
| 277e24f2, its first form | 18 and 150 | 18 of 2 cores, three of them saturated | 4.4 and over 400 | 1 | 20 of 68 |

The sizes differ from the table's, so no difference between these runs is one change's gain. Each found faults that no run on one machine had shown:

| Seen | Cause | Changed by |
|---|---|---|
| Workers lost their leases, and pauses took up to 8.5 s | [A rush that could not end](bugs/a-rush-that-cannot-end.md). We first blamed the links. | 128c2f17. The longest pause was then 0.5 s, and 1.5 on `--as-s3`. |
| Typical actors were rebuilt in 13 to 19 s | Six went to one empty worker and not to their followers, and filled its link. | 05270b23 |
| Cuts that were worth 100 to 425 s were given up after 30 | A slow store had narrowed the upload window to 2 MiB, which takeovers shared: 12 to 20 MB/s. | e1ee9467 |
| An actor was not saved in its first 175 s | Its first cut waited behind commits of cuts that a follower had. | b69bf394 |

Neither of the last two fixes has been tried against a saturated store on many machines.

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

## The next bottlenecks, in order

| | What | Evidence | To try |
|---|---|---|---|
| 1 | A new actor can stay unsaved for minutes | Two on `--as-s3`, after b69bf394 | Trace what the first commit waits for, host files included. Let it go to a follower. |
| 2 | False deaths beside a busy disk | Three of four on `--as-s3`, and the one on Stet's own store | Find what a heartbeat waits for on that disk. The log is our guess. |
| 3 | A follower without disk | Hot cuts were 7 s old at the median, and 42 on `--as-s3`, against a period of 3 | Measure the copies by kind, and shrink them. Repeat on larger disks, where this may not arise. |
| 4 | A death's actors crowd one successor on S3 | 11 and 14 on one worker; typical ones first ran after 7.6 s at the median, against 1.7 | Limit the actors of one owner that a worker follows. |
| 5 | The upload before a hot actor is heard | 0.8 to 1.6 GB at 125 to 410 MB/s; the worker uses about 6 core-seconds for each GB meanwhile | Bound the backlog, and store packs without encoding them again. |
| 6 | The successor's processors | Saturated for 75% of the last tenth's time. Stet uses 1.7 of a worker's 2.9 cores. | Profile the worker. Repeat on hosts that withhold nothing. |
| 7 | Ticking actors' cadence | They lose 3.6 s at the median, and idle ones 2.1 | Cut them every 3 s or sooner. |
| 8 | The lease | 61% of the time of nine failovers in ten | Only after 2, since a shorter one ends falsely more often. |

## Changes to the benchmark

Agents note their turns five times a second, so work that is done unheard counts. An idle agent only waits for requests, so it counts until it answers. The *silence* is from the death to the first answer.
An agent's memory limit now leaves room to cache its files. Figures from before these changes are not comparable.
