# Figures of version 5

Most of the manual's figures were from version 3, and several targets had never been measured. The commands are in [the manual](../docs/performance.md).

The machines had 32 cores (AMD EPYC; Linux 6.18 on the one that we asked). Four benchmarks ran at once on disjoint cores, so they shared caches and memory bandwidth. One had the disk, and the others tmpfs.
Where both have three runs, the build and 235eed42 took turns. A cell lists the runs, with the worst sample in brackets. No agent found its state wrong.

**Runs that gave no figure.** Our time limits were too tight, and cut many runs short, of both versions. We kept what they had measured, but no logs, so a stall cannot be ruled out.
Three of six runs of eef90c09 failed at their start, as `stet up` took a wiped worker for ready (fixed in 3760b16c).

## Slowdown and pauses

| C agent alone | 235eed42 | eef90c09 | 235eed42 again | d3cee805 |
|---|---|---|---|---|
| Typical: slowdown, % | 8.7, 5.6, 4.5 | 4.9, 2.9 | 1.4, 1.1, 5.5 | 4.4, 2.8, 3.6 |
| Pause, ms | 15 (40), 24 (38), 13 (22) | 4.8 (12), 4.4 (6.8) | 18 (58), 17 (26), 21 (67) | 7.4 (16), 5.6 (16), 7.2 (14) |
| Extra memory, % | 16, 14, 15 | 28, 67 | 15, 15, 11 | 104, 49, 114 |
| Hot: slowdown, % | 11, 27 | None finished | 12, 14, 16 | 12, 8.7, 9.0 |
| Pause, ms | 23, 17 (36), 20 (35) | 17 (28) | 18 (28), 17 (37), 18 (36) | 16 (54), 17 (31), 19 (23) |
| Acknowledgment, worst, s | 8.1, 2.5 | | 5.4, 5.7, 15.2 | 2.4, 2.8, 2.0 |
| Extra memory, % | 43, 37 | | 36, 35, 31 | 133, 133, 133 |

The hot agent had 5 GiB of files and ten cores in the first two columns, and 1 GiB and eight in the others.

| `BenchmarkCut`, slowdown in % and the cut's time in ms | 235eed42 | eef90c09 |
|---|---|---|
| 5 MiB/s | 0.8, -3.4, -0.6; 41, 27, 30 | 0.9, -0.2, -1.0; 39, 34, 38 |
| 300 MiB/s | 10.3, 9.1, 9.4; 536, 631, 550 | 3.2, 6.0, 1.6; 212, 212, 215 |
| Flat out | 37, 35, 26; 3,149, 2,061, 1,565 | 16, 19, 16; 319, 319, 338 |

| Pauses, ms | 235eed42 | 141576bd or d3cee805 |
|---|---|---|
| Four typical C agents of 128 MiB, about 160 cuts a run, from `stet events`. 3e6ac60 had 3.1 (12), 2.6 (11), 2.8 (6.6) | 7.6 (31), 7.2 (21), 7.4 (46) | 3.3 (17), 3.0 (12), 3.3 (18) |
| 5,000 descriptors (p99) | 28 (43), 25 (34), 27 (39) | 25 (34), 26 (35), 26 (36) |
| No sandbox | | 1.5, 1.1, 1.3 |
| Bubblewrap | | 4.4, 4.0, 4.8 |
| With 256 MiB in its tmpfs | | 5.9, 6.1, 5.5 |
| With 1,000 files there, and 8,000 | | 9.3, 10, 9.6; 43, 49, 50 |

`BenchmarkSaturated` ran once whole on f721afba, and again for its sleeping trees. Ticking trees paused nearly twice as long as version 3's 69 and 62 ms on another machine. 235eed42 was not run, so that may or may not be a regression.

## Checkpoints, restores and drains

CRIU was built from Debian 13's source. The program had a core to itself, and each restore came 4 s after the stop.
A volume's load was timed from `stet resume` until its file on the worker had 5 GiB allocated, with the hot C agent running on it.

| Seconds | 235eed42 | 141576bd | CRIU 4.1.1 |
|---|---|---|---|
| Hot checkpoint, synced | 2.23, 1.13, 1.49 | 0.68, 0.70, 0.67 | 0.85, 0.75, 0.97 |
| The first, of all 1 GiB | 4.4, 2.8, 3.0 | 2.0, 2.1, 2.1 | |
| `dd conv=fsync` of 1 GiB | 0.51, 0.46, 0.65 | 0.59, 0.60, 0.67 | |
| Warm restore, every page | 1.14, 0.62, 0.66 | 0.57, 0.57, 0.57 | 0.75, 0.68, 0.68; lazily 0.57, 0.54, 0.47 |
| Cold | 1.74, 1.45, 1.41 | 1.24, 1.31, 1.42 | |
| Volume, warm | 9.0, 7.8, 8.5 | 5.2, 5.1, 5.1 | |
| Cold | 12.4, 10.1, 10.5 | 6.8, 6.4, 6.5 | |
| That agent's first answer, cold | 0.77, 0.72, 0.69 | 1.53, 1.25, 1.44 | |

| Typical agents, seconds | Blackout in a drain | Cold resume | Warm resume | Fork: runs | Answers |
|---|---|---|---|---|---|
| C, 1 GiB of files, each run's worst: 235eed42 | 1.04, 0.96, 0.85 | 0.53, 0.51, 0.41 | 0.21, 0.22 | 0.19, 0.17 | 0.40, 0.34 |
| eef90c09 | 1.20, 0.77 | 0.88, 0.71 | 0.46, 0.40 | 0.19, 0.20 | 0.71, 0.80 |
| 5 GiB, 235eed42: C, then Node | 1.04; 1.27 | 0.26; 0.48 | 0.20; 0.39 | 0.22; 0.27 | 0.47; 0.73 |
| d3cee805: C | 1.12, 0.91 | 0.35, 0.50 | 0.39, 0.45 | 0.38, 0.22 | 1.07, 0.60 |
| Go | 2.04, 1.82 | 0.91, 0.67 | 0.53, 0.53 | 0.27, 0.35 | 0.78, 0.97 |
| Java | 1.79, 1.53 | 0.95, 0.91 | 0.55, 0.68 | 0.37, 0.41 | 0.91, 1.15 |
| Node | 1.65, 1.56 | 0.44 | 0.49 | 0.25 | 0.79 |
| Python; f721afba but for two drains | 1.56, 1.57, 1.83 | 0.28 | 0.22 | 0.34 | 0.44 |
| Shell, f721afba | 1.99 | 0.50 | 0.37 | 0.36 | 0.83 |

## Missed targets, and their limits

The limits are estimates from these and earlier runs. None of these runs was profiled.

| Target | Reached | Limit |
|---|---|---|
| A hot actor slowed by 6% | 9 to 12% | [Its stop and faults](hot-cuts.md#the-floor) need cost only 0.7%. The cut alone costs 2 to 6%. The rest comes with its files, and with a cluster on its cores and caches. That is far from the hardware's limit |
| 10% flat out | 16 to 19% | Four cores copy 1 GiB in 0.15 to 0.18 s, which is 3 to 4% of 5 s. The cut takes twice that, so it explains 7 points. The rest is probably the faults after it |
| A typical one by 1.5% | 3 to 5% | A pause of 4 ms each 0.65 s, and 1,280 faults a second, are 0.8%. The control's noise is as large as the gap |
| A restore in half of CRIU's time, 0.34 s | 0.57 s | 0.19 s pass before the program runs. The pages then take 0.38 s, where [their 1.4 s of processor time](memory-on-demand.md#a-hot-actors-resume) would be 0.14 on ten cores. So the target is at the limit of this design |
| A volume at 1.5 GB/s | 0.8 to 1.1 | One thread [writes a file of tmpfs](loading-volumes.md#the-limit) at 2.1 GB/s, so this is half |
| A blackout of 0.5 s | 0.7 to 2.0 s | It still copies all memory, which at 0.5 s of processor time a GiB would be under 0.1 s on 8 cores. Here source, target and store share those. Moves between machines took 0.4 to 0.7 s |
| A writer's pause as at 3e6ac60 | 0.2 to 0.5 ms more | The second flush, which proves the instant, takes about 0.2 ms |

## Regressions that this found

| | 235eed42 | Found | After the fix |
|---|---|---|---|
| Warm resume to the first answer, s | 0.19 to 0.28, of 12 | 0.29 to 0.56, of 21 | 593caeeb and others: 0.29, 0.27, 0.37, 0.37, 0.32, 0.26 |
| Worst first save of 12 agents of 128 MiB, s | 5.7, 5.3, 4.5 | 13.8, 12.0, 13.1 | 60d81609: 2.8, 3.0. In a third run a Go agent's start had not ended at our limit of 100 s |
| A typical agent's extra memory, % | 11 to 16 | 28 to 114 | 9f237c75: **still 54 and 96**, in shorter runs with 200 MiB of files, 20 to 30 s after the first save |

For the resume we first guessed that the load left faults no processor, or that the volume's load came too early. Builds without either took 0.29 to 0.50 and 0.38 to 0.52 s, beside 0.29 to 0.43 unchanged. The cause was that a fault no longer brought its whole frame.

After 2,000 generations the benchmark reported 15 bytes stored for each live one, and we guessed that nothing had been collected. But it divided the bytes that `fsck` reports, which were those stored in 235eed42, and are now those read. So version 5 has no such figure.

## Connections and replies

| 141576bd, ten connections | Default | Durable |
|---|---|---|
| An echo, p50 (p99), ms | 1.8 (12), 1.8 (14), 1.8 (11) | 14 (22), 14 (22), 16 (23) |
| Down, MB/s | 82, 84, 77 | 81, 86, 84 |
| Up | 137, 129, 136 | 44, 46, 42 |
| Pause, ms | 2.5, 2.7, 3.6 | 2.5, 2.5, 2.7 |
| Thaw, ms | 6.4, 6.1, 5.6 | 29, 23, 42 |

| Replies, median (p99) in ms | 235eed42 | 141576bd |
|---|---|---|
| Plain, one client | 1.4 (2.9), 1.3 (4.6), 1.3 (2.9) | 1.2 (2.9), 1.2 (3.4), 1.2 (3.3) |
| 16 | 8.6 (30), 7.5 (26), 7.9 (28) | 8.4 (25), 7.2 (21), 7.3 (22) |
| Durable, one | 16 (24), 13 (17), 13 (20) | 13 (18), 11 (19), 12 (17) |
| 16 | 57 (116), 46 (93), 44 (81) | 41 (70), 38 (61), 40 (93) |
| 256 MB, plain and then durable, MB/s | 54, 147, 84; 61, 79, 111 | 131, 159, 170; 58, 126, 126 |

A hundred copies of a template, on f721afba, answered after 261 (330), 270 (603) and 287 (386) ms when ten were asked for at once. All at once took 1,736 (2,258), 1,976 (2,356) and 2,356 (2,547).

## Interfaces

Milliseconds in three runs of d3cee805, and in brackets three of 235eed42. **These did not take turns:** they ran on two machines, and for a call that is made once, ours is the slower of two samples and 235eed42's a single one.
Small reads are about 5 ms slower in all three clients. Large imports by `stet`, Python and TypeScript take twice Go's time, as do those two clients' exports.

| | `stet` | curl | Go | Python | TypeScript |
|---|---|---|---|---|---|
| Create | 234 163 134 (199 152 149) | 110 134 119 (111 98 152) | 170 111 124 (103 103 92) | 130 120 135 (165 97 114) | 130 154 161 (146 130 128) |
| Create from a template | 212 165 150 |  | 166 133 128 | 130 144 169 | 123 144 158 |
| Inspect | 49 44 44 (39 41 47) | 24 25 27 (18 18 25) | 4 4 5 (4 3 4) | 4 5 6 (5 4 3) | 4 4 5 (5 4 4) |
| List by label | 46 43 47 (39 41 46) | 25 26 28 (19 18 26) | 4 4 5 (4 3 4) | 11 12 15 (13 13 10) | 12 12 14 (14 10 12) |
| Publish a port | 56 48 52 (46 45 52) | 30 33 34 (24 24 32) | 12 11 13 (9 9 10) | 10 12 13 (12 12 8) | 11 11 13 (13 9 11) |
| Change its memory | 95 65 77 |  | 25 31 30 | 26 27 41 | 23 29 36 |
| The feed's newest record | 92 54 54 |  | 13 12 12 | 16 25 21 | 16 17 20 |
| A short command | 57 56 58 (50 50 55) | 33 37 38 (26 25 34) | 14 14 19 (15 14 14) | 16 17 20 (18 16 13) | 17 16 18 (18 13 15) |
| 100 MB of output | 789 602 637 (530 540 549) | 1151 1311 1209 (982 906 1218) | 971 1064 1112 (727 892 622) | 1859 1585 1341 (1763 1181 1174) | 1155 1268 1367 (3113 1142 1144) |
| Write 1 KB | 126 105 102 (113 78 81) | 36 36 34 (43 38 45) | 18 20 20 (21 21 21) | 17 20 19 (28 22 21) | 19 21 20 (24 21 21) |
| Read 1 KB | 77 57 55 (58 44 45) | 33 34 32 (34 31 35) | 16 17 18 (11 12 11) | 15 17 17 (15 11 13) | 16 18 18 (13 11 11) |
| Write 200 MB | 3037 2051 1988 (3209 1809 1907) | 2446 2485 2728 (2373 2194 2307) | 3325 2549 2599 (2170 1991 2289) | 2531 2701 2902 (2807 2492 2678) | 3159 3366 2936 (3360 2451 2654) |
| Read 200 MB | 1720 1151 1124 (1202 1034 1072) | 1048 1089 1153 (809 891 1019) | 3881 1366 1669 (1208 1132 1377) | 1156 1225 1109 (2525 1184 1076) | 1324 2088 1434 (2092 1129 1192) |
| Pause | 188 218 228 (182 189 223) | 212 188 249 (200 187 180) | 165 180 188 (168 132 202) | 212 183 202 (147 143 150) | 175 170 192 (166 168 151) |
| Resume | 146 163 171 (146 119 140) | 284 174 176 (227 115 164) | 114 145 132 (106 91 116) | 162 131 141 (111 103 141) | 111 125 142 (155 97 112) |
| Restart | 360 301 341 |  | 279 293 325 | 243 351 304 | 269 295 338 |
| Fork | 170 170 184 (162 153 190) | 370 160 214 (286 169 169) | 139 158 152 (141 136 137) | 206 141 177 (158 141 148) | 125 141 193 (202 117 156) |
| Export | 163 160 138 |  | 104 129 126 | 112 124 156 | 113 150 150 |
| Import | 204 229 184 |  | 139 147 158 | 157 176 206 | 163 183 181 |
| Export with 200 MB | 1696 1145 1100 |  | 2366 1106 1155 | 2832 2355 2243 | 3552 2047 2238 |
| Import of that | 2463 2630 2232 |  | 1562 1132 1071 | 3471 2984 2347 | 2323 2078 2285 |
| Kill | 201 230 220 (212 226 229) | 226 263 274 (226 199 239) | 169 204 160 (154 200 201) | 173 181 249 (202 169 212) | 164 214 245 (203 190 220) |

## Not repeated

Images, first saves between machines, 80 actors beside spinners, and resting actors' memory keep their earlier figures. The store's processor time beside 235eed42 and MinIO is in [coded packs](coded-packs.md#results).

## Figures that only the manual had

A typical C agent alone was acknowledged in 42 to 67 ms at worst, and its checkpoint in the store was at most 0.7 s old. The hot one's was 5.7 to 6.5 s old.
Beside CRIU, a pause took 0.004 to 0.034 s against its 0.49 to 0.57. A restore from a local copy ran after 0.18 to 0.20 s, against its 0.67 to 0.74, or 0.05 to 0.08 lazily.

Three runs of [the reference worker](../docs/performance.md#the-reference-worker), in which no reply had to be asked for again:

| Highest median (worst), in seconds | Only ticks (3) | Idle (4) | Typical (5) | Hot (1) |
|---|---|---|---|---|
| Lost | 3.1 (6.3) | 2.6 (**4.8**) | **5.0 (8.8)** | 7.5 (**11.4**) |
| Age of the cut | 0.6 (4.4) | 0.4 (1.2) | 0.6 (0.9) | 2.0 (3.4) |
| Death to first answer, of which 1.5 s is the lease | 2.0 (2.9) | 2.0 (4.4) | 2.6 (5.2) | 3.7 (5.0) |
| Then to 90% of its rate | 0 (0) | 0 (1.1) | 1.6 (6.0) | 0 (4.8) |

The hot agent's median is the better of a run's two deaths.
The workers took 3.4 processors beside the agents' own, and the store 0.5. The store got 11 to 13 MB/s, and [the hot agent's follower](../docs/thresholds.md#hot-actors) 102 to 133.
