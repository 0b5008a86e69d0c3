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
