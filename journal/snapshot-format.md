# The index, the packs and their compaction

## Problem

A commit's cost has to follow the change, and a restore's cost must not grow with history. The hard case is
scattered writes: a typical actor changes 25 MiB between cuts, in 16 KiB pieces all over 1 GiB, so every region of any
fixed size is touched in every generation.

## Options for the index

Only the third was built. The others were ruled out by arithmetic.

1. **Each manifest lists its own changes and names its parent.** Cheapest commit, but a restore reads the whole chain.
2. **A tree with fixed leaves (4 MiB each), shared between generations.** 1,600 scattered pieces touch all 256 leaves of a 1 GiB
   space, so each commit would rewrite the whole index. Sharing only helps when writes cluster.
3. **A stack of sorted extent lists, merged geometrically.** A commit writes its own extents, and now and then a merge. The only operation is
   laying one list over another, which also gives the in-memory index, discards and compaction.

`BenchmarkHistory`, 400 generations of a 1 GiB space, on a shared 32-core machine:

| Changed for each generation | Layers | Packs | Bytes sent for each byte changed | Stored, against one full copy |
|---|---|---|---|---|
| 1 MiB | 4 | 97 | 1.89 | 1.40 |
| 25 MiB | 2 | 108 | 1.47 | 2.08 |

The last two columns include the index, compaction and the twelve generations of the last minute.

## Compaction

A pack is emptied when under a third of it is live. For uniformly random writes a threshold `t` costs `1/(1-t)` bytes for each byte
changed, and leaves packs `(1-t)/ln(1/t)` full: 1.5 and 61% at a third, 2 and 72% at a half. The measured 1.47 agrees. Bandwidth is
what a node runs out of, so we took the third. The 1.89 for small changes comes from the second rule, which merges small packs to bound a
restore's requests; it costs little in absolute bytes.

Packs get four generations before they count. A hot actor rewrites about three quarters of its memory between cuts, so last
generation's packs are always under a third live, and compacting them would download and send again pages that are about to die.

### A hot actor's history

After 2,000 generations 300 ms apart, a hot agent stored 3.6 times its live size, against a target of 3. Retention alone is about 1.4: the last minute's changes.
Whatever compaction moves in that minute is kept twice. So we guessed that compacting young packs later would do, and it got worse: 3.9 on a cluster. A young pack has a ninth of
file blocks among its memory pages. Those outlive the rest, and held it just above the limit of an eighth for a second minute.

`BenchmarkAgentHistory` at 300 ms, one run each, with the limits and the order of packing edited by hand. Memory fetched is what a restore reads for each live byte.

| Limit, young / old packs | Packed apart | Generations | Stored at the peak, for each live byte | Sent (MB/s) | Memory fetched |
|---|---|---|---|---|---|
| 1/3, 1/3 | nothing | 2,000 | 3.35 | 14.2 | 2.5 |
| 1/8, 1/3 | nothing | 900 | 3.44 | 11.4 | 3.3 |
| 1/8, 1/3 | compacted pages | 900 | 3.04 | 11.5 | 3.1 |
| 1/4, 1/3 | compacted pages | 2,000 | 3.17 | 13.0 | 2.3 |
| **1/6, 1/3** | **compacted pages** | 2,000 | 3.07 | 11.9 | 2.7 |
| 1/6, 1/2 | compacted pages | 2,000 | 2.98 | 12.6 | 2.7 |
| 1/6, 1/2 | memory from files | 2,000 | 2.98 | 13.2 | 2.2 |

The last four rows also waited for 1 MiB to move, which changed little and was dropped. A half for old packs would have typical actors send each byte twice, and
packs by space would add a request to every commit, both for the sake of an interval that nobody needs at this pace.

With the chosen limits, on a cluster with bandwidth to spare, the agent stored 3.45 times its nominal size at 300 ms and 3.26 at 1 s: still over the target.
The last minute's uploads alone were 2.2 and 2.0. At the default 5 s we ran only the benchmark, which gave 2.26, and 2.52 when bandwidth is short.

A worker that was short of bandwidth used to compact in one generation of eight, and at most 16 MiB, which by arithmetic cannot keep up with a full-size hot actor's files.
It now always compacts, at an eighth: 1.14 bytes for each changed, and packs 42% full.

The owner compacts, inside its commits. A separate compactor would need its own swap on the head and a way to tell the owner
that pages have moved. The price is that a commit can take longer by a bounded read, which a handover skips.

## Compression

One core, 256 KiB frames, ratio and MiB/s to compress and to decompress:

| Data | zstd, fastest | S2 |
|---|---|---|
| typical workload | 3.76, 243, 1,995 | 1.88, 931, 6,160 |
| hot workload | 1.97, 337, 5,243 | 1.78, 1,324, 7,024 |
| the node executable | 2.34, 251, 1,202 | 1.84, 592, 1,709 |
| Go's source | 3.39, 270, 1,218 | 2.53, 644, 1,578 |

The budget is in bytes after compression: 100 MB/s of zstd costs a node one to two cores, and carries 10% to 100% more state than S2.
Frames of 64 KiB lost up to 6% of the ratio and quadruple the index, for a smaller read on a miss; the volume reads ahead anyway.

## A departure from the design

The design acknowledges a refused swap only if the head still holds the writer's token. But a fork's pin or a new lease can replace the token just after
the commit landed, and then the owner would fence itself for nothing. The manifest's key is as unique as the token and stays in the
head's list, so the writer looks for that. `TestAnOwnerRecognisesACommitWhoseReplyWasLost` has the three cases.
