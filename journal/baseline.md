# The first whole version

Commit `6182858` is the first in which every role is real and an actor survives its host's death. Later work is measured against it.
It has eager memory loading, files on demand, copy-ahead and the twin, and a move that is a cut, a handover and a cold restore.

## Method

`stet bench --workloads W --paces P`, once for each workload, each on its own 8-core virtual machine (AMD EPYC, 32 GiB, Linux 7.3). The whole
cluster shares that machine and its one disk, so the network is loopback and the store's reads can come from the page cache. A restoring worker has none of the
actor's data. Each run has 12 checkpoint intervals with and without checkpoints, five host deaths in a row, a drain and a cold restore. With so
few samples, "worst" stands in for p99. Slowdown is one pair of runs, and is within the noise of these machines (about 5%).

All 60 deaths were survived: each agent answered within 8 s, from the last acknowledged generation or a later one, and passed its own check.

## Typical pace, full size

1 GiB of memory, 5 GiB of files, 5 MiB/s.

| | C | Go | Java | Node | Python | shell |
|---|---|---|---|---|---|---|
| Seconds lost, median / worst | 11.1 / 12.6 | 13.8 / 14.7 | 11.6 / 13.6 | 10.9 / 12.3 | 11.9 / 12.8 | 5.9 / 11.2 |
| Age of the cut, worst (s) | 3.5 | 5.1 | 4.1 | 4.5 | 2.6 | 2.9 |
| Death to first answer, worst (s) | 5.1 | 5.7 | 5.4 | 5.3 | 5.6 | 5.3 |
| Then to 90% of its rate, worst (s) | 4 | 5 | 4 | 4 | 5 | 3 |
| Pause, median / worst (ms) | 3.1 / 4.4 | 4.1 / 6.9 | 5.5 / 19.4 | 4.5 / 5.6 | 3.7 / 10.8 | 5.1 / 6.8 |
| Control run, worst (ms) | 4.4 | 5.8 | 37.9 | 3.3 | 3.2 | 2.8 |
| Slowdown (%) | 1 | -2 | -2 | 3 | 10 | 3 |
| Acknowledgment, median / worst (ms) | 106 / 163 | 194 / 782 | 161 / 218 | 99 / 167 | 130 / 201 | 90 / 160 |
| Cold restore (s) | 0.63 | 0.97 | 0.99 | 0.62 | 0.64 | 0.58 |
| Drain blackout (s) | 0.92 | 1.33 | 1.22 | 0.85 | 0.79 | 0.91 |
| Extra memory (%) | 19 | 49 | 45 | 26 | 18 | 17 |

## Hot pace, half size

`--memory 512MiB --files 1GiB`: 150 MiB/s against 50 MB/s of bandwidth. Three replicas of a full-size hot actor's last minute did not fit on these disks.

| | C | Go | Java | Node | Python | shell |
|---|---|---|---|---|---|---|
| Seconds lost, median / worst | 67.2 / 81.3 | 66.0 / 79.3 | 18.3 / 83.4 | 55.6 / 66.9 | 53.3 / 89.9 | 11.3 / 12.6 |
| Age of the cut, worst (s) | 9.7 | 8.5 | 8.9 | 9.2 | 9.6 | 7.9 |
| Death to first answer, worst (s) | 7.3 | 7.5 | 7.7 | 5.3 | 6.9 | 5.2 |
| Then to 90% of its rate, worst (s) | 70 | 66 | 71 | 56 | 78 | 1 |
| Pause, median / worst (ms) | 5.8 / 8.3 | 5.2 / 13.4 | 7.0 / 29.6 | 5.7 / 9.2 | 5.5 / 7.3 | 15.5 / 23.6 |
| Control run, worst (ms) | 0.9 | 2.3 | 6.4 | 4.9 | 3.8 | 9.8 |
| Slowdown (%) | 7 | 6 | 7 | 5 | -1 | 16 |
| Acknowledgment, median / worst (ms) | 10,809 / 12,068 | 10,036 / 10,551 | 8,260 / 10,642 | 8,938 / 11,426 | 10,121 / 10,230 | 3,675 / 4,916 |
| Cold restore (s) | 0.67 | 0.65 | 0.68 | 0.62 | 0.58 | 0.39 |
| Drain blackout (s) | 1.01 | 0.89 | 0.98 | 1.03 | 1.05 | 0.69 |
| Extra memory (%) | 94 | 130 | 110 | 84 | 96 | 86 |

## Between real machines

A build from a few minutes before that commit ran on six virtual machines: three with a store and a controller each, and three workers. Their
network is tunnels that carry about 150 to 250 MB/s. The machine that ran a full-size typical Node agent was destroyed.

| | |
|---|---|
| Age of the cut | 2.5 s |
| Death to first answer | 7.2 s, of which the restore took 2.1 |
| Then to 90% of its rate | 4 s |
| Its own check | passed |
| Blackout of a later move | 3.6 s; 9.0 s for a hot agent with 1 GiB of memory |

## What it told us

- Hot agents spent 40 to 80 s below 90% of their rate, long after their files were local: [cold-page-cache.md](cold-page-cache.md).
- A move's blackout was a whole cold restore: [warm-moves.md](warm-moves.md).
- Most of the extra memory was garbage and compression buffers in the worker, not the cut.

## Later commits

Ranges over the six languages, by the same method on other machines of the same kind, so not in turn. `9e80759` had 20 intervals in place of 12, and noisier hosts: its control runs show that.

| | `6182858` | `ddd961b` | `9e80759` |
|---|---|---|---|
| Typical: seconds lost, median | 5.9 to 13.8 | 8.3 to 17.0 | 6.0 to 15.0 |
| The worst of five | 11.2 to 14.7 | 10.4 to 20.0 | 10.7 to 20.3 |
| Pause, median (ms) | 3.1 to 5.5 | 5.9 to 9.9 | 4.4 to 9.7 |
| The worst | 4.4 to 19 | 9.1 to 14 | 10 to 102 |
| The worst in the control run | 2.8 to 38 | 3.6 to 31 | 7.3 to 35 |
| Cold restore (s) | 0.58 to 0.99 | 0.91 to 1.34 | 0.48 to 1.42 |
| Drain blackout (s) | 0.79 to 1.33 | 0.74 to 1.13 | 0.51 to 1.02 |
| Extra memory (%) | 17 to 49 | 14 to 30 | 15 to 32 |
| Hot, half size: seconds lost, worst of five | 13 to 90 | 14 to 25 | 15 to 28 |
| Pause, worst (ms) | 7.3 to 30 | 28 to 74 | 20 to 71 |
| Slowdown (%) | -1 to 16 | 0 to 23 | -2 to 10 |
| Acknowledgment, worst (s) | 4.9 to 12 | 3.9 to 10 | 2.3 to 7.2 |
| Drain blackout (s) | 0.69 to 1.05 | 0.49 to 2.55 | 0.31 to 1.00 |
| Extra memory (%) | 84 to 130 | 57 to 82 | 53 to 84 |
| Hot, full size, C on 32 cores: pause, median / worst (ms) | | 38 / 164 of 16 | 7.3 / 57 of 50 |

A lone typical agent is no better off than at the baseline, except in a drain. Its worst deaths are long because of the climb to 90% of its rate, which took up to 12 s against 5.
That threshold is within these machines' noise, and we did not separate the two. The gains are for hot agents and for [a full worker](reference-worker.md)'s typical ones.

Over forty minutes of the typical Node agent, the worker took 165 to 238 MiB at `ddd961b`. At `f30f5b6` it took 158 to 440 with its block server, and neither had a trend.
In the last minutes of that run each generation stored 12 to 25 MB, where a typical agent's new data is under 3. We take the rest for compaction, and did not confirm that.
