# What a hot cut costs its owner and its follower

**Problem.** On the fleet Stet took over half of a worker's busy cores, and a hot actor's cuts were up to a minute old. Merging the spool was a quarter of the owner's time.
**Result.** A hot actor now costs its owner 0.8 cores in place of 1.2, its follower 0.24 in place of 0.37, and their link a sixth less. That is 2.1 times the limit below. The rest is flat, and between machines the link is what ages a cut.

Figures are from five cores of a shared virtual machine (AMD EPYC), at a load of 20 to 140. That inflates processor times by about half, so only runs in turn compare.
The C agent had 1 GiB of memory and 300 MiB of files, rewrote 300 MiB/s, and was cut every 3 s. No commit fell in a run's window.

## The limit

A cut reads 1.1 GB, of which 0.55 have changed, and stores 0.27. Both columns of times are core-seconds for each cut; the last two are from `perf`, with the kernel's time.

| Step | Of | At, GB/s | Limit | b0ca0c0a | Now |
|---|---|---|---|---|---|
| Reading memory, protecting and scanning | 1.1 GB | 5 | 0.22 | 0.55 | 0.53 |
| Hashing, compressing, verifying and encrypting | 1.1; 0.55; 0.55; 0.27 | 15; 1.4; 11; 5 | 0.57 | 0.98 | 1.0 |
| Merging the spool | Nothing | | 0 | 0.60 | 0.15 |
| Writing the spool | 0.27 | 10 | 0.03 | 0.59 | 0.07 |
| Reading that, TLS and TCP | 0.27 | 1.5 | 0.18 | 0.37 | 0.29 |
| Index, records, Go's collector and scheduler | | | 0.15 | 0.55 | 0.42 |
| **Owner** | | | **1.15**, or 2.1 for each changed GB | **3.6** | **2.5** |
| **Follower:** TLS, a copy, and the mirror | 0.27 | | 0.3 | 1.1 | 0.7 |

The rates are a quiet core's, from [the codec's trials](codec.md) and [the capture's](hot-cuts.md), or estimated.

| Each run, in turn | b0ca0c0a | 0baa4698 |
|---|---|---|
| Owner, cores | 1.01, 1.21, 1.22 | 0.82, 0.83, and 1.41 † |
| Follower | 0.33, 0.37, 0.38 | 0.23, 0.25, and 0.45 † |
| Sent to the follower, MB/s | 117, 124, 120 | 96, 108, and 199 † |
| Oldest cut, s | 7.6, 5.2, 4.4 | 4.3, 4.0, and 1.1 † |
| The spool's files, MB | 970 | 1,700 |

† That run was cut every 0.75 s. By reading, an actor does not count as hot while its cuts are smaller than its uncommitted growth. A run of b0ca0c0a in that state took 1.62 and 0.60 cores.
Its regions are then not open, so merging is still a quarter of the owner's time.

## What each change gains

`BenchmarkHotCuts` has half of that memory and no files. Each cell is from two runs.

| | Core-seconds a cut | MB a cut | MB held | A takeover's core-seconds: restore; upload |
|---|---|---|---|---|
| b0ca0c0a | 0.67, 0.68 | 161 | 388 | 0.13; 0.46 to 0.58 |
| Packs are emptied from the cut, and dead ones written over | 0.39, 0.40 | 139 | 488 | 0.13; 0.60 to 0.64 |
| And young packs are left to die | 0.39, 0.41 | 125 | 628 | 0.17 to 0.20; 0.64 to 0.68 |

**Emptying packs from the cut.** A hot cut holds every page of its open regions, and dropped the unchanged ones. Then the merge read, decrypted and decoded sparse frames to get the same pages back.
Sparse packs are now chosen first, and their unchanged pages are packed with the changed ones. What the cut lacks is merged as before. Merging fell from 16% of the owner to 8%.

**Young packs are left to die.** Each copied page crosses the link again. A pack now has four cuts, unless the spool has more dead bytes than live ones.
Without that bound, cuts that come 10 s apart would leave five whole copies of the memory. A takeover uploads no more than before, as it merges sparse frames.

**A new follower** is sent the whole spool, so the cut before that empties every sparse pack that it can. In `TestANewFollowerIsSentFewDeadPages` that is 6.9 MB in place of 12.7.

**New packs are written over dead ones,** in the spool and in the follower's memory. A virtual machine hands free memory back to its host, and fresh page cache then fills at 0.4 GB/s, against 12 for pages that are there.
Writing fell from 16% of the owner to 4%. A file that a delivery still reads is not reused: a lock on it says so. The follower counts its spare memory as it does its cuts.

**No write is as large as a huge page.** A write of 4 MiB to a new file took 2.5 to 2.9 s a GiB, one of 1 MiB 0.21 to 0.25, and one of 16 KiB 0.5. ext4 takes folios as large as the write, and the host is handed only huge pages.
That machine had gigabytes of smaller free blocks. A fresh one has few, and the fleet's workers still spent 2% of their cores in those writes.

**A pack that is mostly dead is not written back** after 12 s. Once packs lived longer than that, the owner wrote 80 to 94 MB/s to its disk. Now it is 2 to 17, against 9 to 29 before.
The kernel still writes any file that has been dirty for 30 s, and a reused one stays dirty. Over 75 s that came to 16 MB/s, against 7, in one run each.

**The stage has at least 4 GiB,** where it had 2. On the fleet's workers of 32 GiB, the first cut of a bursting actor after a failover had 2.2 GB and took 2 to 15 s to capture. By reading, half of it went through the disk.
Here a hot actor with a stage of 1 GiB spilled about 300 MB at each cut. The gain on the fleet was not measured apart.

## What is worse

- A hot actor's spool, and its follower's memory, are up to three quarters larger. Dead packs' room comes back within 20 s, and at once after a failure or when the follower's host is short.
- A hot takeover has about 0.4 core-seconds more to do for each GiB of memory.

## Tried, or only reasoned about

| Option | Verdict |
|---|---|
| Removing a dead pack just before each new one is written, so that its pages are free for a moment only | Simpler, and needs no lock. But writing took 9% of the owner, against 4 |
| Dead bytes of 100% whatever their age | 90 MB/s, which is no worse. But any actor that is seldom committed could then have a spool of twice its live size |
| Merging after the offer | Not built. What is left of the merge is 0.15 core-seconds, and its packs would need an offer of their own |
| Frames so small that they die whole | Not built. The index would be 16 times as large, and each frame must be encrypted again for its new pack anyway |
| MinLZ's level 4 for memory | Not built. It is [no quicker on a hot agent](codec.md), and stores 2 to 5% more where the link is the limit |
| Hashing pages where they lie in the stage; no lock for each page's print | Not built: 2 to 3% each |
| Dropping the check of each compressed frame | No. It is 3%, and nothing else would notice a faulty encoder |

**Wrong guesses.** We expected the codec to be the largest gap, and it runs at its limit. We also took the spool's writes for a plain copy: they cost as much as the merge.

## What stands in the way

A hot cut has 270 to 330 MB at 3 s, of which by arithmetic 260 are the agent's own random bytes. A link between two of the fleet's workers carries 135 to 380 MB/s for all of their actors, so the cut needs 1 to 2 s to arrive.
An age of 3 s needs a cut about every second, which takes 200 MB/s.

On the fleet, with the first changes in, four workers' profiles were flat too. Of Stet's time, compressing had 16%, fresh page cache 12%, ciphers 7%, Go's collector 4% and merging 3%.
That page cache is mostly followers' copies of stored packs, and block files. To write those directly would have a failover read them from the disk, and was not tried.

## Requested checkpoints and suspensions

An agent of 400 MiB rewrote 100 MB/s. 13a1cdef and the build with all of this ran in turn, three times each, at a load of 90 to 120.
Checkpoints of 145 to 220 MB took 0.70 to 1.36 s before, and 0.70 to 1.20 after. Suspensions took 0.7 to 2.7 s, and 1.0 to 1.9.
The size of the backlog at the request decides a checkpoint's time, and it varied from 23 to 217 MB. So the [10% and 23% that had been seen](testers-of-version-7.md#what-the-fixes-cost) did not show, and could not have at that load. Their cause was not found.

## Typical and idle actors

Eight typical agents of 512 MiB cost their owner 0.55 cores. Compressing and verifying were 15% of that, the capture 19%, sending to the store 11%, and switches between threads 10%. Nothing else that could go had over 3%.
That is [what was found before](cost-of-a-cut.md), so nothing was changed for them. Idle actors were not profiled again.
