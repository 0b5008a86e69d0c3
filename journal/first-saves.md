# First saves, and hot actors beside them

## Problem

In a burst of starts the last actor was saved over 30 s after it had filled its memory, and a hot actor took up to 64% more memory. We traced each large cut on a worker of 8 cores whose store was three other machines.

## What we found

| Seen | Cause | Change |
|---|---|---|
| One upload ran at 220 MB/s, with half the processors idle | Four packs of 8 MiB were in flight, and each waited 140 ms for its copies | Eight of 4 MiB, and a packer waits for the window and not for its own count: 300 MB/s with the same memory |
| 75 starts filled the worker's disk with spills, and cuts waited 15 s for the link | A cut's size was judged by the last, so every first cut counted as small and all were taken at once | The growth of the actor's cgroup is a second guess. A cut that turns out large goes back and waits for the link |
| After a burst, typical actors stayed 28 s old | Each had gathered 30 MB, waited behind cuts of 600 MB, and gathered them again | A cut that fits in two windows waits only for others that do |
| An agent that moves its heap as it fills it waited for the budget | Only part of its cut was growth, and the rest was expected again | The cut after a growing one is paid for afterwards |
| A restored hot actor stayed under 90% of its rate for 9 s | With budget saved up it was cut back to back, so nearly every page that it wrote faulted | Write faults count like pauses, which keeps a hot actor to its 5 s |
| A hot cut kept 138 MiB in its stage | The first round took a third of the allowance though it had to spill anyway. The volume's flush then let 60 to 100 MiB more gather | The flush comes first, and only rounds of under a sixth of the allowance stay in memory: 40 to 60 MiB |
| An occasional cut took 99% more memory | A round that gained nothing on a busy disk lifted the allowance | The actor is slowed first |

## Options that lost

| Option | Result |
|---|---|
| Send first the packs of the cut with the fewest bytes left | In the simulator, on a link of 4 MB/s, the largest of three hot actors was 95 s old, against 48 |
| Send by the time at which each cut would end on a link of its own (2979185) | It worked. Once few large cuts were admitted at a time, the planted bug that undid it changed no figure, so it went |
| Admit a large cut six windows ahead, to keep the link busy | Seven of eight hot cuts were held at once. A cut that is still being taken counts a quarter instead |
| Upload pages from the first round, with no spill | Reasoned only. It would save a hot actor's 1.3 GB of disk writes for each cut, but send a tenth of its pages twice, and bytes are what sets its age |
| Upload straight from a twin | Reasoned only. No spill and no page twice, but 35 ms of pause for a GiB, and nothing for Node |

## What is not ours

On a virtual machine that hands free pages back to its host, the block server fills its page cache at 230 MB/s, and at 2 to 4 GB/s once the pages are warm. A full-size agent that had written
its 5 GiB into cold memory was saved 18.9 s later, of which the flush took 16. With all roles on one machine, the disk takes each byte as a volume, a spill and three copies, and sets the pace.

## Why 40 s is out of reach within the budget

| Of 100 MB/s on the reference worker | MB/s |
|---|---|
| 27 typical actors, at 1.85 each. Their data's entropy is 1.3 | 50 |
| 45 idle ones | 2.5 |
| Compaction of the typical ones, at 0.3 each; it was 0.6 | 8 |
| Left for three hot cuts of 650 MB | 39.5 |

That is a cut every 49 s. With no compaction at all it would be 41 s, and the upload and the restore come on top. Only older neighbours or a larger budget can buy the rest.

## Old against new

A third of the reference worker with four times its budget, on 32 cores. Three runs of each build, alternately; each cell is the range of their worst actor. No agent found its state wrong.

    stet bench --reference --workloads c,java,node,python --actors 25 --bandwidth 133333333 --workers 2 --windows 0 --drains 0 --settle 25s --deaths 1 --scratch /dev/shm [--stet OLD]

| Seconds | 5cecbc3 | a257fe3 | On the one disk: 5cecbc3 | ef5a272, before write faults counted |
|---|---|---|---|---|
| Filled to saved, idle and typical | 24 to over 30 | 8.3 to 8.9 | 26 to 27 | 24 to over 30 |
| The same, hot | over 30 | 3.8 to 7.7 | over 30 | 15 to over 30 |
| Age, idle and typical | 5.1 | 0.70 to 0.77 | 5.1 to 5.2 | 0.85 to 1.03 |
| Age, hot | 8.4 to 9.1 | 5.1 to 5.4 | 7.9 to 15 | 11 to 32 |
| Lost, hot | 11.7 to 16.7 | 6.8 to 7.6 | 10.4 to 12.9 | 4.5 to 14.1 |
| The same, had it died at its oldest checkpoint | 16.5 to 17.3 | 9.6 to 11.3 | 16 to 22 | 14 to 44 |
| Processors beside the agents | 3.9 to 4.7 | 5.3 to 5.8 | 3.4 to 4.1 | 3.8 to 4.4 |
| MB/s sent | 86 to 89 | 113 to 129 | 48 to 82 | 81 to 107 |

The runs on the disk were watched for 20 s, straight after the first saves. There the new build is no better for hot actors: the old one had been moved first, which saves them at once.

With the store on three other machines, which took 300 MB/s from an idle worker of 8 cores:

| `fleet starts` | Result |
|---|---|
| A typical agent of 1 GiB and 5 GiB, filled to saved | 2.9, 3.9, 4.6, 4.7 and 6.5 s; 18.9 before these changes, in cold memory |
| A hot one, whose 3.9 GB take the link 13 s | 19 s |
| 75 agents of 100 MiB and 50 MiB at once, three of them hot and full-size | Filled after 23 and 24 s, and saved after 83 and 86. Their 8.0 and 8.9 GB would take the link 27 and 30 s. The worker had no idle processor |
| 75 of 200 MiB and 200 MiB | More than that machine's memory and disk, with either admission |
| 25 with a third of the budget, over 5 minutes | Hot: up to 58 s old, on 13 MB/s. The others: 0.72 s at p99. 32.3 MB/s of 33.3 were sent |

## What slowing costs

A hot agent alone, with the whole cluster on 8 cores and one disk, had 42 to 52% more memory and was 13 to 41% slower. It now has 25 to 40% more and is 35 to 61% slower, in one run for each of three languages.
Part of that is the stores, which share its processors and its disk, and part is the rule that slows it before it may pass its allowance. We did not separate the two. Of the memory, about 200 MB is the worker's heap, which all its actors share.

A typical agent alone has 13 to 14% more memory in C and Node. b414326 had 12% in a run beside the new build's 14, so the 3 to 8% that we had believed did not come from this benchmark.
The largest part that is the actor's own is 21 MB of hashes for patches. Java had 29% and, watched for four times as long, 47%; we did not find out how much of that is its own heap.

## Summary for version 3

The store is three other machines, and takes 300 MB/s from the worker, which has 8 cores.

| `fleet starts WORKER c`, with | Seconds | Target |
|---|---|---|
| `--pace typical --memory 1024 --files 5120`: filled to saved | 4.6 to 6.5 | 10 |
| The same, hot | **19** | 10 |
| `--actors 75 --memory 100 --files 50`, which saturate those cores: first start to all saved | **83 to 86** | 53 to 59, twice the link's time |
