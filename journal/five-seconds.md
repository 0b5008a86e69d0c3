# Five seconds on a busy fleet

[Where the time goes](where-the-time-goes.md) has the result at the benchmark's full size. This page has the way there, and the comparison with version 7.

## The questions

| Question | Why a shared machine cannot answer it | Smallest cluster |
|---|---|---|
| Why do typical actors stay under 90% of their rate on their successor: Stet's work, a cold cache, or the host? | On one machine the owner and the successor are the same processors. | Two fleets of nine workers of 8 cores, one on each kind of store |
| What does each batch of changes gain, and what is then next? | Links cost nothing on one machine, and successors share cores and a disk. | The same |
| Is the result better than 13a1cdef's on the same machines? | The same | The same, with the builds swapped in three rounds, and three fleets of five workers for the crowded case |
| What does it lose at the benchmark's full size? | The same | 18 workers and 24 store nodes for each kind of store |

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
