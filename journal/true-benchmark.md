# A benchmark at the customer's size

## The problem

The manual gave 58 to 78 s lost for hot agents with 200 MiB of files. With the customer's 5 GiB, one lost 180. The agents also copied all their data from a pool of 16 MiB, chose chunks evenly,
never changed their pace, and died a fixed time after the last failover. No figure covered the mix.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Data | New random bytes in every write, and a checksum that includes the chunk's version | Content computed from the version: the check would have to generate it again, which Python cannot do at 300 MiB/s (estimated) |
| Skew | The cube of a uniform number, scattered: 1% of the chunks get 21% of the writes | A steeper one. Any skew makes cuts smaller, so it flatters both versions |
| Phases | Pairs of equal size exchange their paces, on average after 2 minutes of rest | Bursts by each agent's clock: the mix would vary, and a change just after a death would spoil "90% of its rate" |
| Idle agents | Every second one writes no file | All writing ten times a second, as before. That hides both the saving and the cost of the 5 s wait. The change favours the new version's processor time, and counts against its seconds lost |
| The p99 | Each sample weighs its pace's share, divided by that pace's samples | |

Python kept 5 to 15% of its turns at the hot rate with `os.urandom`, and 33 to 50% with `ssl.RAND_bytes`. The shell agent is never made hot in the mix.

A first attempt ran out of a 78 GB disk in all three runs, since fresh data fills three store nodes, two volumes and the caches. The benchmark now wipes the worker that it leaves, and moves nothing after the last death.

## Results

A quiet machine with 32 cores, with the workers on its disk and the three store nodes on tmpfs. The two commits ran in turn, with the same agents, and every agent's check passed.

    stet bench --stet PATH --reference --actors 13 --workers 2 --windows 0 --drains 0 --rest 25s --settle 15s --deaths 2

| Runs 1, 2, 3 | 235eed42 | 00a27cf6 |
|---|---|---|
| Seconds lost over the mix, p99 | 173, 121, 138 | 11.5, 10.9, 11.0 |
| The same, p50 | 2.7, 3.4, 2.7 | 3.8, 3.8, 4.0 |
| Hot, worst | 173, 45, 138 | 11.5, 10.9, 11.0 |
| Hot, had it died at its oldest cut | 173, 94, 138 | 13.1, 12.8, 12.8 |
| Typical, worst | 4.1, 121, 5.6 | 8.7, 5.3, 5.2 |
| Idle, worst | 3.1, 4.0, 2.7 | 4.7, 4.1, 4.4 |
| Ticking, worst | 3.7, 3.7, 3.0 | 6.3, 7.4, 7.5 |
| Workers' cores | 1.47, 1.04, 1.43 | 3.15, 3.69, 3.50 |
| Stores' cores | 0.65, 0.50, 0.62 | 0.49, 0.57, 0.53 |
| MB/s to the store | 12.7, 12.3, 12.8 | 9.9, 12.5, 12.5 |
| MB/s to the follower | 0 | 110, 128, 131 |

- With two deaths, the p99 is the worse hot sample, or a worse one of another pace. The typical agent that lost 121 s was most likely one that had just been hot.
- The median got worse by a second. Ticking agents are older by design. The others probably wait for processors beside the hot agent's load and upload; that was not profiled.
- One agent of 13 is hot, twice the fleet's share, on a sixth of the budget. That overstates the old version's ages and the new one's processor time.
- The old version's ages are also cut short, since each death came within about two minutes of a move or a failover.
- The hot agent's seconds are 2.0 to 3.3 of age, 3.3 to 3.8 until its first answer, and 3.9 to 5.8 until 90% of its rate. The last part is the next to attack.

## With mirrors and replies

The same command and kind of machine, after [mirrors](mirrors.md). The benchmark now also counts a reply that is asked for again, in both versions.

| Runs 1, 2, 3; median (worst), in seconds | 235eed42 | 1cbe5c4f |
|---|---|---|
| **Lost over the mix, p99** | 146.5, 53.5 (one death), 141.8 | **8.0, 9.5, 13.9** |
| The same, p50 | 3.0, 2.7, 3.5 | 3.9, 4.3, 4.2 |
| Ticking | 2.0 (3.9), 2.2 (2.8), 1.9 (3.6) | 2.6 (8.0), 3.6 (7.3), 3.6 (7.4) |
| Idle | 2.3 (3.0), 2.2 (2.7), 2.6 (4.0) | 2.7 (3.9), 3.7 (4.3), 2.4 (4.8) |
| Typical | 10.3 (33.4), 28.2 (36.1), 17.7 (141.8) | 4.3 (5.4), 5.2 (6.3), 4.3 (13.9) |
| Typical: a reply asked for again | 7.1 (30.3), 20.1 (23.0), 12.0 (27.6) | 0 |
| Typical: climb | 1.1 (1.5), 2.5 (6.3), 2.0 (17.9) | 1.4 (1.9), 2.4 (3.6), 1.7 (9.3) |
| Hot | 112.7 (146.5), 53.5, 84.7 (127.1) | 6.7 (7.5), 7.3 (9.5), 6.1 (7.2) |
| Hot: age of the cut | 46.1 (122.1), 31.5, 63.4 (66.0) | 2.0 (3.3), 2.5 (2.9), 1.0 (3.4) |
| Hot: first answer | 10.3 (14.5), 3.3, 3.4 (4.7) | 3.5 (4.1), 4.4 (4.5), 3.6 (4.4) |
| Hot: climb | 8.8 (43.2), 18.4, 16.8 (55.4) | 0 (1.2), 0.4 (2.2), 0.2 (0.7) |
| Hot: a reply asked for again | 1.1 (13.0), 0.3, 1.1 (1.1) | 0 |
| Hot, had it died at its oldest cut | 146.5, 60.9, 127.1 | 8.4, 11.3, 8.7 |
| Workers' cores | 1.48, 2.05, 1.36 | 3.55, 3.80, 3.52 |
| Stores' cores | 0.64, 1.16, 0.65 | 0.51, 0.55, 0.53 |
| Cores of all but the agents | 2.20, 3.24, 2.07 | 4.31, 4.31, 4.18 |
| MB/s to the store | 13.2, 13.9, 10.2 | 13.6, 13.1, 13.3 |
| MB/s to the follower | 0 | 127, 121, 131 |
| Seconds that the cores waited for their host | 32, 122, 129 | 5, 1,563, 13 |

- The p99 is the worst of 26 samples. In 1cbe5c4f's runs that was a ticking agent, the hot one, and a typical one. The last run's worst typical climb was 9.3 s; its cause is unknown, as no logs were kept.
- **235eed42's second run failed at its second death,** so it has one: "go-typical-1 was restored from generation 128 in epoch 4, after 128 was acknowledged in epoch 3".
  By the check's code, the history no longer listed that generation. Our guess is that it expired during a long climb. Every check of the other five runs passed.
- The host was busy during 1cbe5c4f's second run: its cores waited for 13% of their time.

## Version 5 as finished

The same command and kind of machine, on Linux 6.18. The benchmark of 1b68fd9d drove both commits in turn. All six runs ended, and every agent's check passed.
`--stet` named a script that, before the first `up`, links `nodes/store-1` to `nodes/store-3` in `$STET_DIR` to directories on tmpfs, and then runs the commit's binary.

| Runs 1, 2, 3; median (worst), in seconds | 235eed42 | 1b68fd9d |
|---|---|---|
| **Lost over the mix, p99** | 186.6, 142.7, 156.0 | **11.4, 9.6, 9.7** |
| The same, p50 | 2.4, 2.7, 2.7 | 3.9, 3.9, 3.7 |
| Ticking | 2.1 (3.3), 2.0 (2.7), 1.9 (2.9) | 3.0 (5.7), 3.1 (6.3), 2.4 (5.8) |
| Idle | 2.1 (3.0), 2.0 (2.7), 2.2 (3.6) | 2.6 (3.5), 2.3 (3.9), 2.2 (4.8) |
| Typical | 23.0 (73.0), 27.1 (72.8), 22.3 (31.2) | 5.0 (8.8), 4.3 (5.5), 4.3 (5.1) |
| Typical: age of the cut | 0.1 (66.9), 0.3 (67.9), 0.4 (1.2) | 0.6 (0.8), 0.4 (0.7), 0.4 (0.9) |
| Typical: first answer | 1.7 (3.7), 1.7 (3.1), 2.3 (3.0) | 2.6 (5.2), 2.2 (3.6), 2.3 (3.0) |
| Typical: climb | 0.8 (2.1), 0.4 (1.9), 1.3 (2.9) | 1.0 (6.0), 1.6 (2.2), 1.5 (2.7) |
| Typical: a reply asked for again | 13.2 (25.8), 16.6 (30.5), 18.0 (27.0) | 0 |
| Hot | 81.8 (186.6), 42.8 (142.7), 116.2 (156.0) | 7.1 (11.4), 7.5 (9.6), 7.2 (9.7) |
| Hot: age of the cut | 28.8 (137.1), 18.0 (67.1), 66.1 (104.9) | 2.0 (3.0), 1.9 (3.4), 1.4 (2.8) |
| Hot: first answer | 3.1 (3.8), 2.2 (3.3), 3.1 (3.6) | 3.7 (5.0), 3.7 (4.1), 3.5 (4.4) |
| Hot: climb | 43.5 (45.3), 18.6 (55.3), 45.9 (46.4) | 0 (4.8), 0 (3.9), 0 (4.8) |
| Hot: a reply asked for again | 1.1 (5.7), 4.0 (16.9), 1.1 (1.1) | 0 |
| Hot, had it died at its oldest cut | 186.6, 142.7, 156.0 | 12.4, 11.5, 12.0 |
| Worst first save, watched for 30 s | 17.7, over 30, 23.8 | 6.8, 6.3, 7.2 |
| Workers' cores | 1.45, 1.14, 2.16 | 3.35, 3.36, 3.41 |
| Stores' cores | 0.64, 0.74, 1.34 | 0.50, 0.49, 0.52 |
| Cores of all but the agents | 2.10, 1.80, 3.63 | 4.04, 3.97, 4.14 |
| MB/s to the store | 13.0, 13.4, 94.2 | 10.7, 12.6, 13.0 |
| MB/s to the follower | 0 | 102, 133, 128 |
| Seconds that the cores waited for their host | 38, 7, 11 | 7, 31, 11 |

- One run of three missed the 10 s, and all three would have at the hot agent's oldest cut. The worst idle and typical agents missed their 3 s in every run.
- The p99s lie within 1cbe5c4f's range, so these runs show no gain over it.
- **The hot agent's worst is higher than at 1cbe5c4f:** 9.6 to 11.4 s against 7.2 to 9.5. In each run one of its two deaths had no climb, and the other 3.9 to 4.8 s, where the worst had been 2.2.
  The two commits did not run in turn, and we did not look for the cause.
- The median is still over a second worse than 235eed42's.
- With two samples, the hot agent's median is the lower one.

## Beside the first whole version

Today's benchmark can drive [the baseline](baseline.md), so both sides had the same agents, sizes, budget and replies as above. To save time, a run had one death and no `--settle`:

    stet bench --stet PATH --reference --actors 13 --workers 2 --windows 0 --drains 0 --rest 25s --deaths 1

Two things differed from the commits. 6182858 refuses to start an actor on Linux 6.18, so fc1e74bf was applied to it.
The benchmark was that of 748e8a52, with up to three tries for each move of the set-up. The baseline needed a second try once, in its first run: "files did not reach the disk in 80.8ms".

| Each run; median (worst), in seconds | 6182858 with fc1e74bf | 748e8a52 |
|---|---|---|
| **Lost over the mix, p99** | 112.0, 115.3, 136.2 | **13.3, 7.4** |
| The same, p50 | 11.3, 10.8, 12.1 | 3.9, 4.3 |
| Ticking | 8.9 (10.2), 8.3 (12.3), 10.9 (12.8) | 3.2 (4.7), 4.3 (6.1) |
| Idle | 10.8 (11.7), 9.0 (10.8), 10.0 (12.1) | 3.0 (4.0), 2.7 (4.2) |
| Typical | 19.4 (39.3), 25.0 (32.3), 29.7 (39.7) | 4.4 (13.3), 5.0 (5.1) |
| Typical: first answer | 7.9 (8.1), 7.9 (8.0), 8.4 (8.6) | 2.8 (3.1), 3.3 (3.4) |
| Typical: climb | 0.4 (2.5), 0.2 (2.5), 1.3 (2.2) | 0.9 (10.4), 1.5 (2.6) |
| Typical: a reply asked for again | 7.8 (26.2), 14.5 (22.6), 17.9 (26.6) | 0 |
| Hot | 112.0, 115.3, 136.2 | 6.6, 7.4 |
| Hot: age of the cut | 40.3, 50.4, 55.4 | 2.6, 2.6 |
| Hot: first answer | 9.5, 14.4, 13.7 | 3.8, 4.9 |
| Hot: climb | 61.2, 49.5, 66.0 | 0.3, 0 |
| Worst first save, watched for 30 s | Over 30 in each | 15.1, 4.5 |
| Seconds that the cores waited for their host | 54, 4, 61 | 5, 98 |

- The commits ran in turn, and every agent's check passed. **748e8a52 has only two runs:** the 22 minutes that we had allowed were too nearly over to begin its third. 1b68fd9d was not run beside the baseline.
- A p99 is the worst of 13 samples here. Each of the baseline's deaths came within about a minute of a move, which keeps its cuts young.
- **A typical agent again took 10 s to reach 90% of its rate,** as one did at 1cbe5c4f. The cause is still unknown. In that run a typical agent's first save also missed its 10 s.
