# What the fixes cost

3e6ac60 and b960b87 ran alternately, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC). Each cell has the three runs' medians, and the worst sample of all.

    stet bench --actors 12 --memory 128MiB --files 128MiB --workloads c,go,python --workers 2 --windows 0 --drains 0 --rest 4s --settle 12s --deaths 3

| | Samples a run | 3e6ac60 | b960b87 |
|---|---|---|---|
| Seconds lost, idle | 21 | 1.97, 1.86, 1.79; 2.27 | 1.89, 1.96, 1.91; 4.12 |
| Seconds lost, typical | 12 | 2.10, 1.98, 1.86; 2.26 | 1.95, 1.85, 2.00; 3.10 |
| Seconds lost, hot | 3 | 5.51, 6.57, 4.43; 7.46 | 3.60, 3.58, 5.42; 8.28 |
| Pause, idle (ms) | 7 | 2.3, 2.1, 2.3; 5.5 | 2.7, 3.2, 2.6; 4.8 |
| Pause, typical (ms) | 4 | 4.0, 4.1, 3.5; 6.9 | 7.5, 4.4, 7.3; 17.1 |
| Pause, hot (ms) | 1 | 4.1, 5.2, 3.7 | 8.1, 9.0, 6.9 |
| Acknowledgment, typical (ms) | 1 to 4 | 21, 24, 21; 24 | 27, 21, 20; 27 |

The pause of an actor that writes files has about doubled. The medians of seconds lost are unchanged for idle and typical actors, but the worst idle one lost more in each run: 2.9 to 4.1 s, against 2.2 to 2.3. Its cause was not looked into.

The hot actor's samples are too few to tell. Here it lost less than before. Against f1f0395 it lost more (5.3, 6.4 and 4.6 s, against 3.1, 4.1 and 4.0), and against 08b2672 about the same.

The store was timed in the same way, with `go test ./internal/store -run '^$' -bench Load/swap -benchtime 3s`:

| Swaps a second | 3e6ac60 | b960b87 |
|---|---|---|
| One client | 527, 538, 536 | 525, 531, 543 |
| 128 clients | 10,839, 16,255, 16,764 | 14,303, 15,758, 14,595 |

With many clients the median is 10% lower, which is within 3e6ac60's own range. Earlier comparisons gave 7% (c8f4c89) and 30% (6c0d462). Each bug's own file has the costs that this load does not meet.

## The fixes of format 5, against 235eed42

The question was whether some eighty fixes and the split of four packages had slowed the main job. The two builds ran in turn, three times each, on 32 cores of an AMD EPYC with nothing else in the machine. Every agent found its state right.
The agents are small, so these are not the figures of the fleet's actors:

    stet bench --actors 12 --memory 256MiB --files 128MiB --workloads c,java,node,python --workers 2 --windows 0 --drains 0 --rest 5s --settle 10s --deaths 2

| Each run, in order | 235eed42 | 969c08c8 |
|---|---|---|
| Seconds lost, idle: median | 2.00, 1.97, 1.75 | 1.96, 2.11, 1.89 |
| Worst | 2.13, 2.25, 2.26 | 3.78, 2.41, 2.30 |
| Typical: median | 1.89, 2.11, 1.91 | 1.73, 2.25, 2.05 |
| Worst | 2.15, 3.26, 2.21 | 1.95, 2.51, 2.28 |
| Hot: the worse of two | 5.2, 15.2, 6.8 | 7.5, 9.9, 11.9 |
| Death to a typical agent's first answer, median (s) | 1.51, 1.61, 1.54 | 1.44, 1.63, 1.64 |
| A typical agent's pause, median of four (ms) | 4.7, 8.9, 9.1 | 8.4, 6.0, 10.5 |
| Processors used by all but the agents | 2.34, 1.60, 1.42 | 1.46, 1.52, 1.58 |
| Seconds that the machine's processors waited for their host | 2, 232, 46 | 12, 180, 62 |

The ranges overlap in every row but one: the worst idle agent lost more in all three runs, by 0.04 to 1.65 s. The 3.78 s was not traced. The last row shows that the host was busy, so a change of a tenth would not show.
An earlier set with `--drains 1 --settle 15s`, on 1c4f17b1, drained the worker in 4.8, 5.0 and 4.8 s, against 9.2, 4.6 and 4.6.

## Version 6's first fixes

eef90c09 and 212938f6 ran alternately, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC). The later one has the changes to private file mappings, shared memory, followers' cuts and the store's metadata.

    stet bench --actors 13 --memory 512MiB --files 200MiB --workloads c,node,python --workers 2 --windows 0 --drains 0 --rest 15s --settle 15s --deaths 1

| Each run's | eef90c09 | 212938f6 |
|---|---|---|
| p99 of seconds lost, which is the one hot agent's | 2.86, 4.42, 4.48 | 5.24, 3.20, 3.01 |
| The same, had it died at its oldest cut | 5.98, 4.97, 6.25 | 5.24, 5.02, 5.08 |
| Median of seconds lost | 2.07, 2.12, 2.08 | 1.94, 2.01, 2.21 |
| Median pause of typical agents (ms) | 6.1, 5.1, 4.7 | 6.9, 4.8, 6.1 |
| Longest of all agents' last pauses (ms) | 8.3, 12.9, 6.6 | 10.7, 5.6, 7.0 |

No cost shows beyond the spread of the runs. These agents have half the reference worker's size, and neither shared memory nor large private file mappings.
A first attempt at the full size filled that machine's disk, under both builds, and gave no figure.

Shared memory does cost more, as it is no longer mapped, and is read only while its actor stands. eef90c09 and ad177128 ran alternately on such a machine, with `go test ./internal/engine/memory -run '^$' -bench SharedPause -benchtime 5x`:

| Milliseconds in each run | eef90c09 | ad177128 |
|---|---|---|
| Pause, memfd | 53, 45, 48 | 65, 61, 62 |
| Pause, anonymous | 19, 19, 24 | 24, 31, 31 |
| Whole cut, either | 258 to 461 | 717 to 797 |

The first benchmark ran again with all of these fixes. In the last three runs, marked *, the machine's host withheld 143 to 230 s of processor time, against 5 to 16 s in the others.

| Each run's | eef90c09 | 6a9bb608 |
|---|---|---|
| p99 of seconds lost | 4.41, 4.92, 5.64* | 2.61, 8.08*, 7.46* |
| The same, had it died at its oldest cut | 4.99, 7.95, 6.07* | 4.80, 8.33*, 8.53* |
| Longest of all agents' last pauses (ms) | 14.3, 8.1, 14.3* | 7.6, 10.8*, 10.1* |

The later build's two disturbed runs are worse than the earlier build's one. So a cost on a starved machine is not ruled out.

## The trial restore and the fixes beside it

The same benchmark ran again, alternately. The host withheld 31 s of processor time from the first run, and under 7 s from each other.

| Each run's | eef90c09 | 6dacc30c |
|---|---|---|
| p99 of seconds lost | 6.80, 2.73, 3.46 | 3.82, 3.33, 2.38 |
| The same, had it died at its oldest cut | 6.81, 5.21, 4.62 | 5.03, 4.90, 4.99 |
| Median of seconds lost | 2.10, 1.91, 2.05 | 2.16, 2.17, 2.09 |
| Longest of all agents' last pauses (ms) | 13.8, 7.5, 8.0 | 9.8, 8.0, 6.4 |

The median is higher in each pair, by 0.04 to 0.26 s. These agents make no sandbox, so none of their cuts was [tried](bugs/trial-restore.md), and a store of three nodes codes no packs.

## Followers' cuts, full disks and connections' last bytes

The same benchmark ran alternately twice more. The second pair is the build before these fixes and the one after.

| Each run's | eef90c09 | ce71546b | b336d0d9 | 301076c5 |
|---|---|---|---|---|
| p99 of seconds lost | 3.55, 5.53, 5.63 | 7.71, 7.95, 3.71 | 6.00, 3.77, 3.25 | 4.52, 4.96, 5.58 |
| The same, had it died at its oldest cut | 5.05, 7.01, 5.63 | 8.64, 7.95, 5.32 | 6.43, 5.98, 5.04 | 4.52, 4.96, 6.04 |
| Median of seconds lost | 2.11, 2.04, 2.47 | 2.50, 2.91, 2.24 | 1.91, 2.09, 1.95 | 2.00, 2.30, 1.97 |

The p99 is the one hot agent's single death, which varies by 4 s within a build. Two of the six runs with these fixes are worse than any without, on an undisturbed machine. So a cost for hot actors is not ruled out, and its cause was not sought. The median is higher in five pairs of six.

## At full size

The reference worker's sixth, with [the manual's command](../docs/performance.md#the-reference-worker) and the store on tmpfs, which is what lets it fit. The builds ran alternately on an otherwise idle machine of 32 cores (AMD EPYC). Every agent found its state right.

| Runs 1, 2, 3 | eef90c09 | 8146840f |
|---|---|---|
| p99 of seconds lost | 11.49, 8.96, 6.76 | 10.95, 15.62, 9.23 |
| The hot agent's, had it died at its oldest cut | 13.68, 11.32, 7.94 | 13.00, 16.50, 9.43 |
| The hot agent's other death | 5.42, 6.34, 6.68 | 8.33, 7.85, 6.12 |
| Worst typical agent | 5.69, 8.95, 4.63 | 5.90, 12.01, 6.23 |
| Median of seconds lost | 4.37, 4.39, 3.35 | 3.97, 4.31, 3.93 |
| The hot agent's last pause (ms) | 4.3, 8.2, 5.5 | 6.0, 5.7, 6.1 |
| Longest of all agents' last pauses (ms) | 9.9, 9.2, 18.8 | 9.9, 11.7, 10.0 |
| Seconds that the cores waited for their host | 49, 10, 5 | 105, 12, 4 |

The middle run's p99 is 2.0 s higher with the fixes (10.95 against 8.96), and the worst run's 4.1 s. Two runs of three miss the target of 10 s, against one. The worst typical agent lost more in every pair, by 0.2 to 3.1 s. The median and the pauses show no cost.
The host does not explain the 15.62 s: that run waited only 12 s for it.

A p99 here is one agent's worse death of two, and varies by 4.7 and 6.4 s within a build. So three pairs neither establish a cost of some seconds nor rule it out, and cannot say which fix would cause it. The fixes after 8146840f were not measured at this size.

## Pauses of large trees

The builds ran alternately on 8 cores of an otherwise idle machine of 32 (AMD EPYC), beside 32 spinners. These are four shapes of `go test ./internal/engine -run '^$' -bench Saturated -benchtime 30x`.

| Median (worst) of runs 1, 2, 3, in ms | eef90c09 | 6d1655b2 |
|---|---|---|
| 1 thread asleep | 1.2 (11.5), 1.7 (3.4), 1.2 (5.0) | 1.2 (3.1), 1.2 (5.4), 1.1 (1.5) |
| 500 threads asleep | 5.0 (8.2), 4.3 (8.5), 4.0 (8.8) | 4.2 (15.3), 4.8 (9.2), 4.3 (7.7) |
| 50 processes asleep | 2.3 (4.0), 2.2 (3.9), 2.1 (3.1) | 2.4 (4.7), 3.0 (5.2), 2.5 (4.5) |
| 2,000 threads fidgeting | 102 (243), 86 (199), 83 (181) | 88 (208), 99 (223), 88 (213) |
| First cuts of the three small shapes, range | 11 to 89 | 22 to 139 |

Fifty processes pause longer in every pair, by 0.1 to 0.8 ms at the median and 0.7 to 1.4 at worst. First cuts range higher too. The other three shapes differ in both directions.
Ninety cuts of a shape cannot show a rare long pause: an earlier run of version 5 had one of 105 ms with a single thread, and neither build had its like here. The other shapes, and the fixes after 6d1655b2, were not timed.

## Version 7's first fixes and the save machine

d18bb8b5 and b8b307a4 ran alternately, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC). The agents have half the reference worker's size, and each found its state right.

    stet bench --actors 13 --memory 512MiB --files 200MiB --workloads c,node,python --workers 2 --windows 0 --drains 0 --rest 10s --settle 12s --deaths 2

| Each run's | d18bb8b5 | b8b307a4 |
|---|---|---|
| p99 of seconds lost, which is the hot agent's worse death | 3.39, 6.93, 3.28 | 5.14, 4.35, 4.35 |
| The hot agent's better death | 3.20, 2.83, 2.87 | 3.73, 4.22, 3.80 |
| The hot agent, had it died at its oldest cut | 5.03, 8.16, 5.88 | 5.14, 6.21, 6.27 |
| Median of seconds lost | 1.91, 2.42, 2.03 | 2.18, 2.25, 2.03 |
| Median pause of typical agents (ms) | 6.3, 6.4, 6.6 | 5.9, 5.3, 4.7 |
| Slowest acknowledgment (ms) | 46, 141, 355 | 48, 49, 473 |
| Seconds that the machine's processors waited for their host | 4, 83, 5 | 10, 8, 10 |

All six of the hot agent's deaths lost more than five of d18bb8b5's six, by about a second. At its oldest cut the two are alike, so the moments of the deaths may explain it. It was not traced.

[More deaths](where-the-time-went.md#the-second-that-de328d9d-seemed-to-cost) showed that this was chance.

## The one save path

Each build ran in turn with d18bb8b5, three times, on an otherwise idle virtual machine with 32 cores (AMD EPYC). The later build's benchmark drove both, and every agent's check passed. 0c88b206 has the product of 5a73ce85.

    stet bench --stet PATH --actors 13 --memory 512MiB --files 200MiB --workloads c,node,python --workers 2 --windows 0 --drains 0 --rest 5s --settle 10s --deaths 2

| Each run's | d18bb8b5 | 277e24f2 | d18bb8b5 | 0c88b206 |
|---|---|---|---|---|
| Median of seconds lost | 2.08, 2.50, 2.14 | 2.23, 1.98, 2.11 | 2.05, 1.86, 2.15 | 2.10, 1.88, 2.20 |
| Worst idle agent | 2.32, 3.27, 2.61 | 2.89, 2.48, 2.70 | 2.29, 2.29, 2.60 | 2.53, 2.25, 3.71 |
| Worst typical agent | 2.26, 4.15, 2.46 | 2.98, 2.15, 2.71 | 3.06, 1.97, 3.20 | 2.80, 2.16, 3.70 |
| The hot agent's worse death | 3.82, 5.96, 4.78 | 4.14, 4.65, 2.39 | 4.39, 3.69, 4.07 | 4.67, 4.38, 3.92 |
| Its better one | 2.31, 5.09, 2.83 | 3.72, 2.30, 2.11 | 3.80, 2.39, 2.30 | 4.41, 4.18, 1.99 |
| Its longer silence | 2.01, 3.52, 1.93 | 3.79, 2.26, 3.21 | 3.49, 1.95, 2.84 | 2.03, 1.58, 4.05 |
| Median pause of typical agents (ms) | 6.1, 6.1, 5.7 | 5.6, 5.4, 7.4 | 6.5, 7.5, 5.9 | 5.8, 6.5, 5.1 |
| Longest of all agents' last pauses (ms) | 9.2, 14.2, 7.5 | 7.0, 12.9, 11.5 | 8.4, 9.2, 6.6 | 16.4, 8.7, 6.1 |

In the second pair the hot agent lost 3.9 s on average, against 3.4; in the first 3.2, against 4.1. Its cut's age makes that second pair's difference: it was back after 2.1 s, against 2.2.
The last run's worst idle and typical agents lost more than in any run of d18bb8b5 beside it. Neither a gain nor a cost shows beyond the spread of the runs. [Bursting agents on one disk](where-the-time-went.md#bursts) are silent for longer.

One C agent of 1 GiB also ran alone, with `--files 200MiB --windows 2`. Such short runs give a slowdown only to about five points.

| Each run's | d18bb8b5 | dbaf8c04 |
|---|---|---|
| Slowdown of a typical agent (%) | -1.1, 1.2, 1.5 | 4.6, -0.1, 3.9 |
| Of a hot one | 7.8, 5.1, 1.2 | 6.6, 5.4, 5.2 |
| A typical agent's longest pause (ms) | 7.2, 8.9, 9.2 | 7.7, 7.1, 15.3 |
| A hot one's | 13.8, 12.2, 19.0 | 12.0, 8.1, 5.0 |
| A hot one's slowest acknowledgment (s) | 1.4, 1.0, 2.0 | 2.1, 1.1, 2.0 |

Two of the three typical slowdowns are above all of d18bb8b5's, so a cost of two or three points is not ruled out.
