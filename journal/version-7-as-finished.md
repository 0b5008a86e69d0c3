# Version 7 as finished

Each pair of builds ran in turn, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC) and one disk. The later build's benchmark drove both. Every run is here.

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
- Five agents made their first lasting turn only after 50 to 52 s, and three of those went back by 31 to 36 s. That fits uploads that missed their 45 s and were given up, but we kept no logs.
- Version 6 commits a burst as it happens. Version 7 leaves it with the follower for up to 15 s, so a death sends gigabytes to the store at once, three times over, on the disk that the rebuilds use. With the store on tmpfs [both once lost 5 to 6 s](where-the-time-goes.md#bursts).
- Not tried: a bound on what all of a worker's actors may leave uncommitted, set by the store's measured speed.

## What we left as it is

| Seen | Why it stays |
|---|---|
| Deaths were listed after 3.9 to 5.5 s | A worker whose heartbeats go unanswered for 0.6 s renews through the store, for 5 s. A shorter grant needs a new field in the record, and would end more leases falsely. Stalls of [the worker's own making](bugs/rushes-without-a-gap.md#the-standstill) are one cause of such gaps, and are fixed. |
| After 350 ms of failed pauses, a routine cut waits for 10 s | That was so in 4 of 45 captures that took over 5 s on saturated workers. The wait keeps failed pauses to a hundredth of the actor's time. Earlier short attempts would each repeat the copying ahead, and raise the limit of the next pause. |
| A follower refuses packs during a false alarm | The next delivery sends only what is lacking, so it costs one cut. |
| Idle actors lose 0.9 s more than with version 6 | That [pays for their processor time](cadence.md). |
| Ticking agents in Node ran after 3 s, and answered after 6 to 21 | In the one case that we traced on `--as-s3`, its working set was still loading, in part from the store. On the own store its successor was saturated. Neither has a small fix. |
