# Where the time goes

When a busy fleet's worker dies, half of its actors lose under 3.0 s on Stet's own store, and under 3.7 s on one that acts as a cloud's S3. That is 1.9 and 2.3 times the limit.
**The target of 5 s at p99 is missed:** it is 16 and 77 s, where [version 7](where-the-time-went.md) had 120 and 111 on noisier machines. [Five seconds on a busy fleet](five-seconds.md) compares the two in turn, and lists the changes.

## The job

**It is not the full size.** The largest machines that we could join had 8 cores, 32 GiB and 24 GB of disk, so a worker began with 8 or 9 actors in place of 75. Hot agents had 2 GiB of files in place of 5.
152 agents of 1 GiB in C, Node and Python ran on 18 such workers in three zones: 86 idle or ticking, 52 typical, 6 hot and 8 bursting. None read a model's replies. The store had 24 machines of 3 cores, or of 2 for `--as-s3`, and there was one controller.
Each worker in turn was cut off, one every 25 s, and returned empty. Deaths met 6 to 16 agents. Then three workers were drained at once.

    HOT_FILES=2048 test/fleet/deaths.sh run DIR HOST START RESULTS LINK DISK    # on every machine at once
    fleet account RESULTS

Each table is from one run of 27fce146, and both ran at once. Agents draw their own seeds. The machines were VMs on shared hosts, and none was left out.
On the own store the hosts withheld 0.2 of a worker's 8 cores on average, and 0.9 from the worst. On `--as-s3` they withheld 0.6 and 2.1, and over 4 from one worker for more than a minute.

## The table

| Seconds | The limit | Own store: half, 90%, last | `--as-s3` |
|---|---|---|---|
| Lost | 1.6 | 3.0, 5.9, 30 | 3.7, 12, 108 |
| Of that, the cut's age | 0.1 | 1.1, 2.2, 28 | 1.2, 2.4, 106 |
| Silence | 1.5; 2.7 for a hot one | 1.8, 3.9, 6.9 | 3.1, 9.2, 27 |
| Lost, weighted 60/36/4: median and p99 | | 3.0 and **16** | 3.6 and **77** |
| The same without the climb from the first turn to 90% | | 2.9 and 7.5 | 3.5 and 19 |
| Silence, likewise | | 1.7 and 6.0 | 3.0 and 14 |
| Failovers; those of hot or bursting agents; those that lost 5 s or less | | 224; 23; 195 | 202; 23; 135 |

Every failover has its figures. Two agents on S3 answered from another worker at once, and count as moved before the death. The leader moved about 30 off overloaded workers in that run, and one that arrives in the 10 s before a death is not measured.
In both runs every agent's check of its state passed, and no living worker lost its lease.

The limit is computed. The lease takes 1.5 s. A GiB of memory costs 0.8 core-seconds and 2 GiB of page cache 3, which eight cores finish during the lease. A link that carries 1.1 GB/s keeps even a hot actor's cut about 0.1 s old.
A hot actor is heard only after its backlog of about 1.3 GB has crossed that link once.

**These machines' own limit for a hot agent is higher.** Between nine pairs of idle workers at once, raw TCP carried 135 to 330 MB/s in one stream, and 156 to 378 in four. A hot cut stores 300 MB or more, and so needs 0.8 to 2 s.
It is then one and a half times that old on average, so such an agent loses 2.7 to 4.5 s with nothing else on its link and no time for capture. Its backlog needs 3.4 to 8 s.

### Stet's own store

| Half, 90%, last; seconds from the death | Age of the cut | Listed as dead | First turn | Heard | 90% of its rate | Lost |
|---|---|---|---|---|---|---|
| ticking (41) | 1.2, 2.2, 2.5 | 1.5, 1.6, 2.1 | 1.5, 2.0, 2.6 | 1.6, 2.3, 3.3 | 1.6, 2.6, 4.5 | 3.1, 4.5, 5.5 |
| idle (72) | 1.4, 1.5, 1.6 | 1.5, 2.0, 2.1 | 1.5, 1.8, 2.1 | 1.6, 1.9, 2.2 | 1.6, 2.0, 2.7 | 3.0, 3.4, 4.2 |
| typical (88) | 0.4, 0.6, 0.8 | 1.5, 1.7, 2.1 | 1.5, 2.1, 6.2 | 2.1, 2.8, 6.3 | 1.6, 4.8, 28.9 | 2.1, 5.2, 29.3 |
| bursting (12) | 2.4, 7.6, 8.9 | 1.6, 2.1, 2.1 | 1.6, 2.7, 3.0 | 4.6, 6.0, 6.2 | 1.6, 2.7, 3.0 | 4.3, 10.2, 11.6 |
| hot (11) | 3.9, 5.9, 28.3 | 1.5, 1.6, 1.7 | 1.6, 2.3, 2.4 | 5.4, 6.5, 6.9 | 4.2, 16.9, 20.5 | 8.7, 24.4, 29.9 |
| all (224) | 1.1, 2.2, 28.3 | 1.5, 2.0, 2.1 | 1.5, 2.0, 6.2 | 1.8, 3.9, 6.9 | 1.6, 3.4, 28.9 | 3.0, 5.9, 29.9 |

| The successor was | Mean (s) | waiting for the lease | computing | on its link | on its disk | waiting for the commit | waiting otherwise |
|---|---|---|---|---|---|---|---|
| Up to 90% | 2.1 | 70% | 15% | 1% | 1% | 6% | 8% |
| The last tenth | 9.0 | 17% | 61% | 2% | 2% | 5% | 13% |

Each machine's counters were read five times a second. A step goes to the lease until the dead worker is listed so, and then to the first of processors, link and disk that was 70% used. Withheld processor time counts as computing.
The mean worker used 3.1 cores, 1.4 of them the worker's own process. It wrote 165 MB/s and sent 88. No successor took more than two of a death's actors.

### `--as-s3`

| Half, 90%, last; seconds from the death | Age of the cut | Listed as dead | First turn | Heard | 90% of its rate | Lost |
|---|---|---|---|---|---|---|
| ticking (39) | 1.3, 2.3, 2.4 | 3.1, 3.4, 4.0 | 2.1, 3.9, 5.0 | 2.7, 8.8, 10.8 | 2.7, 8.9, 10.8 | 4.5, 10.2, 12.6 |
| idle (77) | 1.3, 1.3, 6.2 | 3.2, 4.5, 4.6 | 1.9, 2.7, 7.1 | 2.3, 3.6, 17.7 | 2.4, 4.9, 17.7 | 3.6, 6.2, 19.1 |
| typical (63) | 0.4, 0.8, 12.8 | 3.1, 4.0, 4.6 | 2.2, 3.5, 9.2 | 3.6, 7.4, 9.5 | 2.3, 8.5, 77.3 | 3.0, 10.9, 77.7 |
| bursting (13) | 2.9, 30.8, 105.8 | 3.2, 4.0, 4.5 | 2.2, 4.5, 11.5 | 8.5, 14.1, 27.1 | 2.2, 4.5, 11.5 | 5.4, 42.3, 107.7 |
| hot (10) | 4.9, 14.8, 49.8 | 2.1, 4.0, 4.6 | 2.0, 2.9, 4.2 | 10.0, 14.4, 20.1 | 20.5, 63.6, 80.7 | 33.4, 76.6, 95.5 |
| all (202) | 1.2, 2.4, 105.8 | 3.1, 4.0, 4.6 | 2.0, 3.4, 11.5 | 3.1, 9.2, 27.1 | 2.4, 9.0, 80.7 | 3.7, 12.1, 107.7 |

| The successor was | Mean (s) | waiting for the lease | computing | on its link | on its disk | waiting for the commit | waiting otherwise |
|---|---|---|---|---|---|---|---|
| Up to 90% | 4.1 | 61% | 14% | 1% | 1% | 16% | 7% |
| The last tenth | 27.2 | 11% | 61% | 1% | 3% | 6% | 19% |

A listing of nodes also waits for the store's, so here it overstates the lease's part. The mean worker used 3.1 cores, 1.4 of them the worker's own process. It wrote 140 MB/s and sent 72. No successor took more than two of a death's actors.

### Why the last ones were last

Three failovers on the own store and twelve on S3 lost over 20 s.

| Who | Lost | Why |
|---|---|---|
| Two on the own store and nine on S3, seven of them hot, that ran within 6.2 s | Up to 96 | **More work, or a slower machine.** They stayed under 90% of their earlier rate. Stet used 2.2 to 3.9 of their successors' cores, mostly for a hot actor's upload and next cuts. [The climb](five-seconds.md#the-climb) has more |
| The other three on S3, with cuts of 106, 50 and 31 s | Up to 108 | **A slower machine.** The two oldest were on the worker that lacked half of its processors' time. One capture took 24 s there. The third's worker died 155 s after all agents had started |
| The worst on the own store, a hot agent | 30 | **Its follower had died 25 s before,** and the next had no whole cut yet |

29 pauses on the own store, and 435 on S3, took more than 100 ms. The longest took 0.35 and 1.1 s.

## Against the targets

| | Target | Version 7 | Own store | `--as-s3` |
|---|---|---|---|---|
| Seconds lost: median and p99 | 3 and 5; on S3, 4 and 6 | 3.6 and 120; 5.3 and 111 | 3.0 and **16** | 3.6 and **77** |
| Silence at p99 | 5 | 21; 29 | **6.0** | **14** |
| A hot actor's newest cut: median and p99 | 3 at p99 | 7.6 and 55; 5.1 and 38 | 3.4 and **16** | 7.6 and **51** |
| The most that one successor took | 2 of up to 17 | Up to all | 2 | 2 |
| A drain of three workers: its time | | Over 120; 99 | 48 | 57 |
| Its blackouts: a typical agent's median, and the worst | 0.5 and 1 | 1.9 and 4.3 on S3 | **0.59** and **1.3** | **1.3** and **2.8** |

In those drains a hot actor was slowed from its first round, which was [taken back](short-blackouts.md#tried-and-not-kept) afterwards. The crowded fleet, first saves and bursts on one machine are in [the comparison](five-seconds.md#in-turn-with-version-7).

## The next bottlenecks, in order

| | What | Evidence | To try |
|---|---|---|---|
| 1 | The climb beside a hot actor | Without it p99 would be 7.5 and 19 s | Let a successor do less in its first minute: a restored actor's first cut stores pages that have not changed, and its upload encodes sparse frames again |
| 2 | A hot actor has no cut while its new follower catches up, or while it runs unheard | Nearly every cut of over 20 s, on a sound machine | Have a new follower take the backlog while the old one is still fed, or keep two. Let a writer begin from an uncommitted cut |
| 3 | A hot cut's bytes | [Its cycle is bound by the link](admitting-cuts.md#what-stands-in-the-way) | Fewer bytes, or the links that the design assumes |
| 4 | The small store | On `--as-s3` its busiest nodes were saturated, and puts took a second. On five workers a slow store once delayed a lease's end by 5 s | Heads and leases that never wait behind packs inside a store node |
| 5 | A worker whose host withholds half of its time | Its hot actors stay on it, and their cuts get 100 s old | A move that ends on such a worker |
| 6 | A rival that has won is dropped, if its claim meets the evicted worker's release | Twice on S3 in smaller runs, 10 and 14 s more | Keep it through the `Salvage` that follows |
| 7 | The lease, and idle actors' cadence | Seven tenths of the time of nine failovers in ten; cuts of 1.3 s | Only once no lease ends falsely. The cadence pays for their processor time |
