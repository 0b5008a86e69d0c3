# Version 7 against version 6

The released d18bb8b5 and the later build ran in turn, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC).
The later build's benchmark drove both. Every run is here, and every agent's check passed.

- **An idle agent costs 15 to 16 thousandths of a core, against 40 to 45, and loses 0.9 s more at a death.** Both follow from [its slower cadence](cadence.md).
- The hot agent's worse death lost less in every run.
- Typical agents' cost, slowdown and silence show no change beyond the spread of the runs.

Bursts, the full size and `--as-s3` were not compared here.

## Deaths, at half size

    stet bench --stet PATH --actors 13 --memory 512MiB --files 200MiB --workloads c,node,python --workers 2 --windows 0 --drains 0 --rest 10s --settle 12s --deaths 2

A run has 14 samples of idle agents, 10 of typical ones and 2 of the hot one. So its p99 is its worst sample.

| Runs 1, 2, 3; median (worst), in seconds | d18bb8b5 | ce1ec6a3 |
|---|---|---|
| **Lost over the mix** | 2.76 (7.61), 2.15 (4.98), 1.99 (5.12) | 2.63 (3.52), 2.88 (4.25), 2.91 (3.77) |
| Idle | 2.11 (4.39), 1.98 (2.49), 1.89 (2.12) | 2.81 (3.11), 2.88 (3.88), 2.95 (3.25) |
| Idle: age of the cut | 0.24 (0.76), 0.32 (0.65), 0.26 (0.50) | 1.16 (1.37), 1.35 (1.36), 1.34 (1.35) |
| Idle, worst at its oldest cut | 4.39, 2.72, 2.37 | 4.08, 4.80, 4.39 |
| Typical | 3.56 (5.96), 2.17 (2.70), 2.06 (2.26) | 2.23 (2.36), 2.04 (3.42), 2.01 (2.62) |
| Typical, worst at its oldest cut | 6.54, 2.85, 2.44 | 2.59, 4.12, 2.75 |
| Hot: the better death (the worse) | 4.81 (7.61), 3.68 (4.98), 3.18 (5.12) | 2.77 (3.52), 2.77 (4.25), 2.91 (3.77) |
| Hot, worst at its oldest cut | 8.50, 4.98, 5.36 | 4.70, 6.13, 4.46 |
| Silence, idle | 1.75 (3.45), 1.67 (1.99), 1.61 (1.67) | 1.58 (1.75), 1.52 (2.43), 1.62 (1.90) |
| Silence, typical | 1.84 (3.25), 1.71 (1.81), 1.67 (1.78) | 1.73 (1.80), 1.51 (2.62), 1.60 (1.90) |
| Silence, hot | 1.84 (2.46), 1.72 (2.40), 1.59 (2.12) | 1.84 (1.90), 1.51 (2.68), 1.89 (2.12) |
| Last pause, idle (ms) | 3.7 (9.1), 3.3 (5.0), 3.4 (5.9) | 3.7 (4.8), 3.0 (3.6), 2.6 (12.2) |
| Last pause, typical (ms) | 9.7 (16.5), 6.6 (8.1), 4.6 (8.7) | 8.7 (12.0), 5.8 (9.2), 5.4 (7.3) |
| Last pause, hot (ms) | 6.0, 7.7, 3.9 | 5.5, 4.8, 5.1 |
| Acknowledgment, typical (ms) | 85 (573), 31 (74), 35 (53) | 31 (33), 29 (46), 124 (211) |
| Cores of all but the agents | 3.16, 2.94, 2.33 | 2.27, 2.73, 2.54 |
| MB/s to the follower | 63, 66, 71 | 50, 58, 46 |
| Seconds that the cores waited for their host | 315, 65, 2 | 79, 138, 3 |

- The host was busy in the first two pairs, most of all in d18bb8b5's first run. The third pair is the clean one.
- **The worst idle agent missed its 3 s in all three runs,** against one. At its oldest cut it would lose 4.1 to 4.8 s. Idle agents are most of the mix, so its median rose too in two pairs.
- The p99 met its 5 s in all three runs, against one. Part of that is the moment of the deaths: at its oldest cut, the hot agent would have missed in one run, against two.

## Cost while nothing fails

Each command also had `--stet PATH --workers 2 --cost 20s`. The first two ran at the same time, each on 8 cores of its own, and shared the disk. The third then ran alone on 16.

    stet bench --actors 24 --paces idle --memory 128MiB --files 8MiB --workloads c,node,python --rest 20s
    stet bench --workloads c --paces typical --files 200MiB --rest 3s
    stet bench --actors 6 --paces typical --files 200MiB --workloads c,node,python --rest 20s

Costs are in thousandths of a core for each agent, less an empty cluster, which took 359 to 431. ce8c192d differs from ce1ec6a3 by two fixes, to a takeover's deadline and to priorities.

| Runs 1, 2, 3 | Target | d18bb8b5 | ce8c192d |
|---|---|---|---|
| **24 idle agents: all roles** | 15 | 44.6, 41.2, 40.3 | 16.1, 15.9, 15.3 |
| Workers | | 28.0, 27.4, 27.0 | 9.4, 10.0, 9.2 |
| Stores | | 17.4, 13.1, 13.4 | 6.3, 5.9, 5.8 |
| Cuts a second, together | | 37.1, 37.2, 37.4 | 9.8, 9.8, 9.7 |
| Processor time for each cut (ms) | | 29, 27, 26 | 40, 39, 38 |
| Pause: median (p99), in ms | | 2.6 (7.8), 2.5 (6.3), 2.5 (5.7) | 2.6 (6.0), 2.3 (5.7), 2.4 (7.4) |
| **Six typical agents: all roles** | 70 | 215, 184, 204 | 193, 182, 241* |
| Workers | | 152, 138, 153 | 138, 136, 168* |
| Stores | | 63, 47, 51 | 55, 46, 66* |
| Pause: median (p99), in ms | | 4.2 (15.5), 4.1 (10.1), 4.5 (16.0) | 4.2 (12.7), 4.4 (8.3), 17.3 (57.6)* |
| Longest pause (ms) | | 16.3, 10.4, 36.5 | 15.8, 9.9, 60.6* |
| **One typical agent: slowdown beside its twin (%)** | 2 | 1.21, 1.22, 1.14 | 1.24, 1.00, 1.26* |
| Its standard error (points) | | 0.13, 0.19, 0.17 | 0.20, 0.10, 0.12* |
| Its longest pause (ms) | | 6.5, 9.5, 6.0 | 11.6, 8.6, 6.3* |
| Its cost, all roles | | 340, 214, 199 | 148, 195, 131* |
| Seconds that the cores waited for their host | | 1, 1, 6 | 1, 1, 174* |

- The idle target is narrowly missed in every run, and the typical one by a factor of 2.6 or more.
- An idle agent's gain comes from fewer cuts. Each takes about 12 ms more, counting all that the agent costs between them.
- The run marked * has the worst typical cost and pauses of all. The host's load is the likely cause, but we do not know in which of the three commands the cores waited, and did not repeat it.
- The lone agent's cost is a poor figure: it was taken 3 s after the start, and bears the whole error of the empty cluster.
