# Five seconds on a busy fleet

[Where the time goes](where-the-time-goes.md) has the result at the benchmark's full size. This page has the way there, and the comparison with version 7.

## The questions

| Question | Why a shared machine cannot answer it | Smallest cluster |
|---|---|---|
| Why do typical actors stay under 90% of their rate on their successor: Stet's work, a cold cache, or the host? | On one machine the owner and the successor are the same processors. | Two fleets of nine workers of 8 cores, one on each kind of store |
| What does each batch of changes gain, and what is then next? | Links cost nothing on one machine, and successors share cores and a disk. | The same |
| Is the result better than 13a1cdef's on the same machines? | The same | The same, with the builds swapped in three rounds, and three fleets of five workers for the crowded case |
| What does it lose at the benchmark's full size? | The same | 18 workers and 24 store nodes for each kind of store |

They took 460 core-hours.

## The changes

Each page gives its changes' own gains and costs, and what failed. Several reached the fleet together, and have no gain of their own there.

| Bottleneck | Page |
|---|---|
| Large cuts shared the compressors and the link evenly, and nothing yielded to a failover | [Admitting cuts](admitting-cuts.md) |
| Merging the spool, and fresh page cache | [A hot cut's processor time](a-hot-cuts-processor-time.md) |
| One successor took a whole death | [Scattering](scattering.md) |
| Small takeovers waited for large ones | [The takeover's upload](takeover-upload.md). [Beginning it before the claim](early-uploads.md) was taken out again |
| A move's waits for the store, and for other traffic | [Short blackouts](short-blackouts.md) |

    ACTORS=72 BURSTING=4 HOT_FILES=2048 DEATHS=9 DRAINED=2 test/fleet/deaths.sh run DIR HOST START RESULTS LINK DISK

These runs on nine workers and twelve store nodes of 2 cores chose each next step. Only the first two had the same machines, so they show how much chance alone does.

| Build | Own store: lost, weighted median and p99 | Silence | `--as-s3`: lost | Silence | Cores withheld |
|---|---|---|---|---|---|
| b0ca0c0a | 3.7, 121 | 2.2, 27 | 9.0, 71 | 6.3, 53 | 1.0, 0.9 |
| The same, with [a long time slice](#a-long-time-slice) | 4.4, 35 | 3.4, 17 | 10.1, 107 | 6.4, 49 | 1.0, 0.5 |
| 4e02f4c5: turns, scattering, cheaper spools | 3.5, 31 | 2.2, 13 | 7.5, 60 | 9.8, 41 | 0.1, 0.1 |
| dfffdd85: windows for followers, quicker takeovers | 4.0, 61 | 2.7, 19 | 4.6, 52 | 3.1, 23 | 0.5, 0.3 |

The first two rows lack a tenth of their failovers. The benchmark dropped a whole death if one agent was still silent from the last, and a quick failover if the listing of nodes was slow.
It now keeps both, and counts a failover without figures as the time that was waited for it. The measure is the same.

## What the machines can do

Measured on 18 idle workers at once, with a small program.

| MB/s | |
|---|---|
| TCP between two workers: one stream; four | 135 to 330; 156 to 378 |
| Writing a new file through the page cache, in pieces of 4 MiB | 300 to 530, and once 1,250 |
| Writing over cached pages | 5,700 to 12,600 |
| Writing directly | 800 to 2,500 |
| Populating small anonymous pages | 1,200 to 4,200 |
| Populating huge ones | Mostly 320 to 580 |

**We had taken the processors for the limit.** Workers were 40% busy on average, and a hot cut's longest step was its delivery. Large fresh pages are slow because the VM has handed them back to its host.

## The climb

A typical agent rests for 2 ms and then works for 0.1 to 0.6, so a wait of 0.3 ms for a processor costs it a tenth of its rate. We read each agent's scheduler statistics once a second.

| Turns a second of the C agent (its wait in µs) | Under 0.25 cores withheld | 0.75 to 1.5 | More |
|---|---|---|---|
| Under 1.5 cores busy | 455 (5) | 410 (20) | 354 (60) |
| 3 to 4.5 | 437 (85) | 389 (163) | 248 (736) |
| 4.5 to 6 | 409 (225) | 336 (457) | 261 (825) |
| Over 6 | 315 (630) | 245 (1,148) | 172 (958) |

So an agent that leaves a quiet worker cannot regain 90% on one with five busy cores, or with one withheld. A fixed loop also took up to 1.8 times as long on a successor as on the worker before.
In the twelve climbs of over 15 s at full size, Stet used 2.2 to 3.9 cores of the successor, against 1.7 on an average worker. Only one successor lacked over 1.2 cores. Waits for the disk took a fifth of the time at most.
**So it is mostly Stet's work, on top of slower hosts, and hardly a cold cache.**

### A long time slice

Since Linux 6.12 a waking thread with a shorter slice preempts the running one. We gave the worker's threads 20 ms, so that actors would pass its encoders.
Beside eight spinning threads with the worker's priority, a sleeper's rate rose from about 295 to 385 of 400 on the quieter machines. On the fleet it was 328 against 315 with over six cores busy, and the longest pauses were 2.7 and 8.2 s against 0.6 and 1.3.
We suppose that agents there wait for the kernel, for rushes and for each other. It was not kept.

## In turn with version 7

The builds swapped fleets in each of three rounds, and all had the same benchmark. 205b0362 lacks two later changes to what counts as hot, and to moves off a worker with five hot actors.
No agent found its state wrong. One's check ran out of time with 13a1cdef.

### Nine workers, as on S3

Each fleet had twelve store nodes of 2 cores.

    ACTORS=72 BURSTING=4 HOT_FILES=2048 DEATHS=9 DRAINED=2 AS_S3=true test/fleet/deaths.sh run DIR HOST START RESULTS LINK DISK

| Build | Fleet, round | Failovers | Lost: weighted median and p99; the last | Silence: weighted median and p99 | Ordinary agents' median silence | Lost over 20 s | The busiest successor | Pauses over 100 ms | Cores withheld: mean, worst |
|---|---|---|---|---|---|---|---|---|---|
| 13a1cdef | A, 1 | 130 | 7.4, 121, 154 | 6.1, 40 | 5.9 | 37 | 13 of 14 | 694 | 0.7, 3.9 |
| 13a1cdef | B, 2 | 133 | 6.4, 108, 125 | 5.2, 46 | 4.8 | 42 | 12 of 14 | 982 | 0.2, 0.4 |
| 13a1cdef | A, 3 | 109 | 9.2, 120, 121 | 5.3, 30 | 5.2 | 40 | 9 of 10 | 985 | 0.4, 1.0 |
| 205b0362 | B, 1 | 106 | 4.0, 24, 48 | 3.1, 23 | 3.0 | 5 | 3 of 9 | 72 | 0.4, 2.2 |
| 205b0362 | A, 2 | 102 | 4.5, 63, 88 | 3.0, 18 | 3.0 | 9 | 5 of 15 | 63 | 0.6, 3.4 |
| 205b0362 | B, 3 | 106 | 4.3, 29, 46 | 3.0, 14 | 3.0 | 5 | 3 of 9 | 25 | 0.4, 1.1 |

**Every run of the new build lost less than every run of 13a1cdef,** so the regression since adeca46f did not outlive the changes, and we did not look for its commit. 13a1cdef had five false deaths, and the new build none.
Rounds 2 and 3 ended with a drain of two workers. It took 88 and 112 s before, and 71 and 65 after. A typical agent's blackout fell from 1.3 and 1.4 s to 1.0 and 0.9, and the worst from 2.6 and 3.3 to 1.4 and 1.5.

### Five crowded workers

Each fleet had six store nodes of 3 cores, as Stet's own store, which ran short of room in some runs. Version 6 is d18bb8b5.

    ACTORS=37 BURSTING=5 HOT_FILES=2048 DEATHS=5 PERIOD=40 DRAINED=0 WARM_UP=170 test/fleet/deaths.sh run DIR HOST START RESULTS LINK DISK

| Build | Fleet, round | Failovers | Lost: weighted median and p99; the last | Silence: weighted median and p99 | Ordinary agents' median silence | Lost over 20 s | The busiest successor | Pauses over 100 ms | Cores withheld: mean, worst |
|---|---|---|---|---|---|---|---|---|---|
| Version 6 | E, 1 | 62 | 6.7, 59, 59 | 5.0, 31 | 4.9 | 16 | 8 of 13 | 260 | 0.4, 0.6 |
| Version 6 | C, 2 | 70 | 6.8, 258, 288 | 4.3, 40 | 4.3 | 16 | 5 of 7 | 94 | 0.7, 1.8 |
| Version 6 | D, 3 | 57 | 6.7, 110, 241 | 3.9, 41 | 3.8 | 20 | 15 of 17 | 202 | 1.0, 4.1 |
| 13a1cdef | D, 1 | 72 | 7.3, 109, 202 | 5.0, 60 | 5.1 | 26 | 11 of 18 | 516 | 0.5, 1.5 |
| 13a1cdef | E, 2 | 76 | 4.3, 79, 317 | 2.7, 31 | 2.7 | 20 | 5 of 9 | 249 | 0.3, 0.5 |
| 13a1cdef | C, 3 | 78 | 4.5, 68, 130 | 3.2, 57 | 3.3 | 25 | 10 of 18 | 392 | 0.9, 2.7 |
| 205b0362 | C, 1 | 63 | 3.9, 18, 292 | 3.1, 29 | 3.0 | 2 | 8 of 16 | 101 | 0.8, 2.6 |
| 205b0362 | D, 2 | 56 | 5.2, 68, 221 | 3.1, 20 | 2.9 | 12 | 5 of 8 | 223 | 1.1, 4.5 |
| 205b0362 | E, 3 | 64 | 4.3, 32, 56 | 2.4, 25 | 2.0 | 12 | 10 of 16 | 110 | 0.2, 0.5 |

Ordinary agents are now silent for less long than with version 6. **The worst losses are no smaller.** In the first round a hot agent went back by 230 s: its follower did not store its cut in 45 s, and its only generation was from its start.
With five workers in three zones, as few as three may follow an owner, so the bound allows two thirds.

| Seconds until the last of 42 agents has its filled state | Off its worker | In the store |
|---|---|---|
| The limit: about 21 GB over five links of 200 MB/s, and 2.4 times that to the store | 21 | 70 |
| Version 6 | 86, over 160, 154 | 154, over 160, 154 |
| 13a1cdef | 77, 53, 64 | 109, 114, 92 |
| 205b0362 | 50, 129, 45 | Over 165, 144, 95 |

Twice the limit is missed, in two runs narrowly. **First saves reach the store later than with 13a1cdef,** since commits now yield to deliveries. That is also why the hot agent above had so old a generation. The run of 129 s had a worker that lacked 4.5 cores.

### What saving costs

13a1cdef and 48a48c69 ran in turn on 32 cores, with [the manual's commands](../docs/performance.md) side by side on cores of their own. The host withheld more from 13a1cdef's first two runs.

| | 13a1cdef | 48a48c69 |
|---|---|---|
| Slowdown of a hot agent, % | 11.2, 8.5, 5.2 | 3.2, 4.6, 6.2 |
| Of a typical one | 2.2, 4.0, 1.4 | 1.1, 1.6, 1.9 |
| Thousandths of a core, for a hot agent alone | 4,391, 3,361, 3,652 | 2,843, 2,898, 3,174 |
| For a typical one alone | 310, 189, 229 | 159, 157, 222 |
| For each of 24 small typical ones | 49, 47, 26 | 43, 36, 37 |
| For each of 24 idle ones | 11.2, 12.2, 9.0 | 14.6, 13.8, 11.3 |
| Pauses of 24 busy agents on 4 cores, at p99, in ms | 39, 39, 25 | 30, 39, 37 |
| The longest of a hot agent's few pauses | 7, 17, 16 | 19, 29, 20 |

Idle agents looked a fifth dearer, so they ran again by themselves, with 205b0362: 19.6, 16.9 and 14.8 for 13a1cdef, against 18.0, 15.5 and 17.6. Six runs cannot exclude a tenth. A hot agent's longest pause was longer in all three pairs, from four to seven samples each.

### Six bursting agents on one machine

The builds ran in turn on 32 cores and one disk.

    stet bench --actors 24 --memory 192MiB --files 64MiB --workloads c,node,python --bursting 6 --bandwidth 50MB --workers 4 --windows 0 --drains 0 --rest 20s --deaths 1

| Each run's worst, in seconds | 13a1cdef | 205b0362 |
|---|---|---|
| A bursting agent lost | 79, 71, 7.3 | 4.7, **94**, 4.6 |
| Its cut's age | 33, 25, 3.4 | 1.9, 39, 1.5 |
| Its silence | 53, 46, 45 | 7.1, **over 60**, 33 |
| Any other agent lost | 10, 8.3, 5.7 | 5.4, 5.2, 4.7 |

**The target of 10 s is met in two runs, and the third broke the promise of 60 s:** two agents did not answer in that time, on a quiet host. Its logs were not kept, so we have neither its cause nor a test for it. [Earlier builds](where-the-time-went.md#bursts) did the same, when three copies of each burst stalled the store on that one disk.
Our time limit ended both third runs before the agents' checks, and 13a1cdef's before its sixth bursting agent had figures. The failed run had no checks either.

## The promises

A model that had not written the code made four records with [`test/check`](../test/check/README.md), on fresh seeds and with hot or bursting actors: 511 faults on 205b0362 and 92 on af44690c, on both kinds of store, with 65,600 answers and 206 failovers.
Nothing acknowledged was lost, and no state was torn. **Pauses broke their promise in all four,** with a p99 of 183 to 327 ms, on a machine with a load of 55 to 150. No quiet control was run.
Checkpoints from inside, sleep, commands' output and tenants got no verdict. Of 224 listed promises, 37 were kept, 33 judged in part, and 153 untested.

It found three bugs in the changes, which were fixed: a killed `cp` that had not begun its renames, a slow follower that was kept too long, and an actor that crawled through an outage in a move.
These leads are open:

- The last of those failed once more after its fix, at a load of 150, and then passed.
- At a load of 220, an upgrade from 13a1cdef on `--as-s3` stopped running actors for a second twice, and left one silent. It was not repeated.
- By reading, a command that begins while a live `cp` reconnects, between its input's end and its renames, ends that copy with an error.
- In one drain on dfffdd85, a saturated target with two hot actors lost its lease.
