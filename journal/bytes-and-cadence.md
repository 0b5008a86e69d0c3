# Spending a node's bandwidth

## Problem

A node has 100 MB/s for routine checkpoints, and its three hot actors alone would like several times that. What they get sets their checkpoints' age.
What they take must not raise anyone else's.

## Order of sending

| Option | Result |
|---|---|
| One token bucket, first come first served | Reasoned only. A typical actor's 7 MB would wait behind up to twelve 8 MiB packs, a second each time |
| The upload that has sent least goes next, in slices of 256 KiB | Kept. It needs no guess of sizes, and no classes. Uploads past two seconds of the link count as equals: without that, newer hot ones starved a larger one for over ten minutes |

The first version let an upload leave the queue between its slices, so it alternated with the hot ones: 1 MiB on a 10 MiB/s link took 200 ms in place of 100.
`TestHotUploadsShareTheBudgetAndNeverDelayAQuietOne` found that. An upload now queues again and gives up the link in one step.

Among hot actors, equal shares are the worst order. With three cuts of 7 s each, sharing makes each cut 21 s old when it commits and 42 s old before the next does.
Taking turns makes those 7 and 28 s, and only one stage is full at a time. So an actor whose last upload took over a second of the link waits for its turn
*before* its cut. This is arithmetic; only turns were built.

## Fewer bytes

| Idea | State |
|---|---|
| Zero pages, and blocks that the file system has freed | Not stored |
| Pages rewritten unchanged | Not stored. A 128-bit hash for each page costs 0.4% of the data in memory. A restored actor has no hashes for its old pages, so it sends each once more |
| Frames that do not compress by a sixteenth | Stored raw |
| Skipping the cut of an idle actor | Not done. A generation that always advances is simpler to reason about and to alert on |
| Deltas against a page's previous version | Measured, not built |

For deltas, we stopped three ordinary programs twice, 5 s apart, and compressed their changed pages whole and as the XOR with the earlier page:

| Program | Memory | Changed | Whole | XOR |
|---|---|---|---|---|
| SQLite in memory, single-row updates | 80 MiB | 37 MiB | 19.9 MiB | 0.6 MiB |
| Python, updates to a large dict | 165 MiB | 101 MiB | 9.8 MiB | 0.8 MiB |
| Node, short-lived objects in a large Map | 120 MiB | 99 MiB | 18.1 MiB | 15.6 MiB |

We had guessed that deltas would hardly pay, from agents that rewrite whole chunks. For programs that scatter small updates they save 12 to 30 times, and those programs
count as hot only because a page is the unit. But the XOR needs the old page: a second copy of the actor on the worker, or a read from the store for each write. Hashes of
256-byte parts would give much of the gain for 3% of memory. Either way a page then lives in two frames, which changes the format and doubles a restore's reads for those pages.
Hot actors meet their target for seconds lost without it. It is the first thing to build if bandwidth becomes the limit.
