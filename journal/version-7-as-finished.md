# Version 7 as finished

Each pair of builds ran in turn, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC) and one disk. The later build's benchmark drove both. Every run is here.

## Deaths at half size: level at p99, worse at the median

    stet bench --stet PATH --actors 13 --memory 512MiB --files 200MiB --workloads c,node,python --workers 2 --windows 0 --drains 0 --rest 10s --settle 12s --deaths 2

A run's p99 is the worst of its 26 samples. Every agent's check passed.

| Runs 1, 2, 3; median (worst), in seconds | d18bb8b5 | b3655e5b |
|---|---|---|
| **Lost over the mix** | 8.2 (15.4), 2.3 (4.9), 2.0 (5.9) | 9.5 (14.3), 3.5 (5.7), 3.6 (4.9) |
| Idle | 7.7 (10.4), 2.2 (2.5), 1.9 (2.7) | 7.6 (10.8), 3.5 (4.4), 3.6 (3.8) |
| Idle: age of the cut | 0.5 (1.3), 0.3 (0.6), 0.1 (0.6) | 0.9 (1.2), 1.4 (1.6), 1.3 (1.3) |
| Typical | 10.3 (13.8), 2.5 (4.1), 2.4 (3.9) | 11.9 (14.3), 3.1 (3.7), 3.1 (3.8) |
| Hot: the better death (the worse) | 8.7 (15.4), 4.5 (4.9), 4.7 (5.9) | 6.8 (10.7), 4.7 (5.7), 4.2 (4.9) |
| Hot, worst at its oldest cut | 17.7, 6.7, 5.9 | 12.9, 6.2, 6.1 |
| Silence over the mix | 7.6 (10.2), 1.9 (2.2), 1.7 (2.2) | 7.1 (9.5), 2.2 (2.8), 2.2 (3.0) |
| Last pause, worst of any agent (ms) | 85, 20, 10 | 118, 9, 17 |
| Cores of all but the agents | 4.2, 4.0, 2.8 | 4.0, 2.8, 2.5 |
| Seconds that the cores waited for their host | 4,789, 464, 147 | 3,294, 165, 178 |

- The first pair had a starved host. Each build met the 5 s in one run.
- **The median is 1.2 to 1.6 s worse.** About a second of that is [the idle cadence](cadence.md), and the rest a longer silence, which we did not trace.
- Three more runs of b3655e5b, on another such machine and beside no working baseline, lost 3.6 (4.2), 3.0 (3.8) and 3.0 (4.8) s, with silences of 2.3 (3.5), 1.7 (3.8) and 1.7 (2.7). Their cores waited for 217, 68 and 26 s.
- The gain at p99 that [ce1ec6a3 showed](against-version-6.md) did not recur.

## Against the first whole version

The command was the same. Every agent's check passed, and the host was quiet: the cores waited for 2 to 21 s in each run.

| Runs 1, 2, 3; median (worst), in seconds | 6182858 with fc1e74bf | b3655e5b |
|---|---|---|
| **Lost over the mix** | 11.3 (46), 10.2 (50), 10.4 (64) | 2.9 (3.4), 2.8 (3.2), 3.0 (3.2) |
| Idle | 9.9 (11.4), 8.5 (12.7), 9.2 (11.1) | 3.0 (3.0), 2.9 (3.2), 3.0 (3.0) |
| Typical | 28 (38), 22 (29), 19 (41) | 1.9 (2.3), 1.9 (2.1), 2.1 (2.4) |
| Typical: a reply that is asked for again | 18 (26), 13 (18), 10 (28) | 0 |
| Hot: the better death (the worse) | 42 (46), 45 (50), 37 (64) | 2.0 (3.4), 1.8 (2.8), 3.1 (3.2) |
| Hot, worst at its oldest cut | 46, 50, 64 | 4.7, 4.0, 4.5 |
| Silence over the mix | 6.3 (6.6), 5.9 (6.8), 6.3 (6.6) | 1.6 (2.1), 1.6 (2.1), 1.7 (2.2) |
| Last pause, worst of any agent (ms) | 20, 17, 13 | 8, 11, 7 |
| Cores of all but the agents | 1.9, 2.0, 1.8 | 2.4, 2.4, 2.2 |

- These are the best of b3655e5b's nine runs at this size. Its p99 was 3.2 to 5.7 s in eight of them, and rose with the host's load.
- Up to 28 s of the baseline's loss are a model's reply that it asks for again. It takes about a fifth less processor time.
- 6182858 starts no actor on that machine's kernel, which failed our first attempt. So it had the patch of fc1e74bf, [as before](true-benchmark.md#beside-the-first-whole-version).
- It records no last loss. So for its runs the benchmark's `trace` waited for a new epoch, and took the restored cut's time from the actor's history, as it did before ed417a44.

## Bursts: worse than version 6

    stet bench --stet PATH --actors 24 --memory 192MiB --files 64MiB --workloads c,node,python --bursting 6 --bandwidth 50MB --workers 4 --windows 0 --drains 0 --rest 20s --deaths 1

ec093f4b has the deadline of 45 s for a takeover's upload, and the steadier followers. It is a few small fixes short of the final build.

| Runs 1, 2, 3; median (worst), in seconds | d18bb8b5 | ec093f4b |
|---|---|---|
| **Six bursting agents: lost** | 10.0 (30), 7.0 (34), 11.5 (51) | 3.9 (6.5), 7.0 (**82**), 9.7 (**87**) |
| Age of the cut | 7.3 (26), 4.3 (15), 7.8 (24) | 1.2 (4.0), 2.2 (31), 3.8 (36) |
| Silence | 2.7 (3.7), 2.5 (18), 3.9 (27) | 2.6 (**54**), 4.9 (**52**), **50** (**52**) |
| Those that were silent for over 14 s | 0, 1, 1 | 2, 2, 5 |
| Hot: lost | 7.6, 6.4, 10.0 | 3.7, 10.2, 6.0 |
| Hot: silence | 2.9, 2.4, 5.8 | 7.0, 11.3, 10.4 |
| Typical: lost | 7.2 (7.8), 5.3 (6.5), 8.2 (11.1) | 3.7 (10.7), 6.0 (6.4), 4.4 (5.5) |
| Idle: lost | 2.7 (4.0), 2.7 (3.4), 4.5 (5.2) | 3.7 (4.1), 5.2 (6.2), 5.3 (5.7) |
| Lost over the mix: median (p99) | 3.4 (29), 3.2 (7.9), 4.8 (27) | 3.7 (10.7), 5.7 (59), 5.2 (86) |
| Seconds that the cores waited for their host | 176, 29, 771 | 3, 2,526, 22 |

- **The worst agent lost more in two pairs of three, and was silent for far longer in all three.** The target is 10 s. The third run of ec093f4b had a quiet host, so the host does not explain it.
- Our limit of 330 s ended its second run during the agents' checks. They passed in the other five.
- Five agents made their first lasting turn only after 50 to 52 s, and three of those went back by 31 to 36 s. That fits uploads that missed their 45 s and were given up, but we kept no logs. It is a known issue.
- Version 6 commits a burst as it happens. Version 7 leaves it with the follower for up to 15 s, so a death sends gigabytes to the store at once, three times over, on the disk that the rebuilds use. With the store on tmpfs [both once lost 5 to 6 s](where-the-time-went.md#bursts).
- Not tried: a bound on what all of a worker's actors may leave uncommitted, set by the store's measured speed.

## What we left as it is

| Seen | Why it stays |
|---|---|
| Deaths were listed after 3.9 to 5.5 s | A worker whose heartbeats go unanswered for 0.6 s renews through the store, for 5 s. A shorter grant needs a new field in the record, and would end more leases falsely. Stalls of [the worker's own making](bugs/rushes-without-a-gap.md#the-standstill) are one cause of such gaps, and are fixed. |
| After 350 ms of failed pauses, a routine cut waits for 10 s | That was so in 4 of 45 captures that took over 5 s on saturated workers. The wait keeps failed pauses to a hundredth of the actor's time. Earlier short attempts would each repeat the copying ahead, and raise the limit of the next pause. |
| A follower refuses packs during a false alarm | The next delivery sends only what is lacking, so it costs one cut. |
| Idle actors lose 0.9 s more than with version 6 | That [pays for their processor time](cadence.md). |
| Ticking agents in Node ran after 3 s, and answered after 6 to 21 | In the one case that we traced on `--as-s3`, its working set was still loading, in part from the store. On the own store its successor was saturated. Neither has a small fix. |
