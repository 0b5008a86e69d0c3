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
