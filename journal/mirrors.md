# A follower keeps a busy actor's files ready

## Problem

A hot agent lost 11 s on one machine, half of it in the climb back to its pace. Between machines with eight cores and disks of 340 MB/s it lost 21 to 29 s, and a typical one with 5 GiB of files climbed for 26.
In each case the climb lasted as long as [the volume's load](loading-volumes.md). That decodes 5 GiB, sends them through a socket, writes them to fresh pages of the host, and reads them back into fresh pages of the volume's cache.
The successor's `vmstat` showed 60% in the kernel, and its disk at its limit.

## The limit

| Part | Least | Why |
|---|---|---|
| Age of the cut | 0.5 to 3.5 s | One every 3 s. More would slow the actor |
| The lease | 1.4 s | |
| The upload | 1.1 s for 2 GB | As 1.72 times that in shards, on 25 Gbit/s |
| The climb | 0 | Memory and the page cache can be filled during the lease and the upload, if the blocks are there |

So the worst death costs 6 s at least, and nothing about the files need be left for after it but one read.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Serve misses from the packs, and load later | A miss decodes a frame of 256 KiB for 16. At 2,400 a second that is over half of the agent's time (computed), for as long as the load is put off |
| Load by heat | With this skew, four fifths of the reads need half of the files |
| Keep a whole frozen instance on the follower | A mounted ext4 cannot take later blocks, and it would hold 6 GiB of memory for each hot actor |
| Keep the memory decoded too | 300 MiB/s of decoding all the time, to save a second that the lease hides |
| **Keep the block file** | It costs the files' size on disk, and decoding what they change: 37 MiB/s |

## Choices

- **The mirror is not trusted.** The manual promises that a damaged copy costs only time. So the follower keeps a CRC of each block in memory, 5 MB for 5 GiB, and the block server checks it at the first read.
  To check all before the mount would take seconds. The page cache's refill checks most of them for nothing, and a gentle sweep the rest. Until then the generation is held.
- **The volume takes the file away,** by a rename. A hard link would spare the rebuilding after a false alarm, but a block server that is slow to die could then write into the next one's file.
- **The files to cache are found in the inodes** that recent cuts have stored, by their times of modification. A walk would open every directory, and a list from the owner would cost each cut. Files that are only read are still left to [the refill](cold-page-cache.md).
- **Advice in steps of 1 MiB,** where they were 128 KiB. `BenchmarkPrewarm` caches 2.6 GB/s on four cores of a busy machine.
- **The follower needs the actor's key** for this. It gets only those of hot actors and of actors with over 1 GiB of files.

## What went wrong

- The test with a damaged mirror got `EIO`. A read that found a wrong block joined a fetch that had begun earlier, and so had not asked for it. It asks again now.
- A move to the follower failed with `ENOENT`: the pruning of its copy and a new provisional cut removed the same pack. That had been possible before, and became likely once cuts went on during a move.
- Between machines a follower's copy had grown to 14 GB for 3.5 live. Packs that it had been sent stayed for a minute, and a copy that fetched nothing was pruned once a minute. Both are 5 s now.
- Between machines a hot actor had no mirror in two deaths of three. A mirror waited for a complete copy of the packs, which by our reading was too large for its share of that disk, or too slow on that host. A hot actor's no longer waits.
- There a typical agent climbed for 34 s with a mirror. That is what the sweep took, resting as long as it read. It now rests 15 times as long, and takes no turn from other volumes.
  With both fixes, at 0dc11b9b, all had mirrors there. Typical agents lost 6.6 s, and 8.7 at worst. The hot one lost 15.2: an age of 4.0, a thaw at 6.5 after 5.0 s for 1.5 GB of upload, and a climb of 4.7.

## Results

A quiet machine with 32 cores, of which the successor had eight. Both workers shared its disk, and the store was on tmpfs. Each column is one death, the commits took turns, and every check passed.
A further run of c6d7badb passed our time limit before its death. f09b4425 also has other changes of that hour, and the two below.

    stet bench --workloads c --paces hot --reference --actors 13 --rest 7s --settle 10s --workers 2 --windows 0 --drains 0 --deaths 1 --phase 0

| Two agents with 5 GiB of files, seconds | c6d7badb | f09b4425 | f09b4425 |
|---|---|---|---|
| **Hot: lost** | **8.1** | **6.5** | **5.8** |
| Age of its cut, which is chance | 1.5 | 3.4 | 1.8 |
| First answer | 3.1 | 2.9 | 3.3 |
| **Climb** | **3.5** | **0.2** | **0.7** |
| Its upload, of 1.4 to 1.5 GB | 1.6 | 1.3 | 1.6 |
| Oldest cut while it was watched | 2.8 | 7.7 | 3.3 |
| **Typical: lost** | **8.4** | **3.1** | **3.5** |
| Climb | 5.0 | 0.2 | 0 |
| Workers' cores | 2.4 | 1.6 | 2.4 |

The backlogs were under a minute old. One of five minutes is about twice as large.

**Three hot agents at once miss the target in both builds,** by their ages (`--actors 3 --bandwidth 35000000 --rest 16s`):

| Median, worst | c6d7badb | f09b4425 |
|---|---|---|
| Lost | 31.1, 31.5 | 31.3, 34.0 |
| Age of the cut | 13.1, 13.1 | 24.3, 24.4 |
| First answer | 10.7, 10.7 | 3.4, 3.4 |
| Climb | 7.4, 7.7 | 2.4, 5.1 |

In the second, two of the three had no cut on the follower at all, so they uploaded nothing, and two mirrors were still being made. So its first answers are too good.
The death came half a minute after 15 GiB of files had been written, while the follower wrote 9 GB of packs and 16 of mirrors to the same disk.
Our guess is that the kernel throttled the spools and the follower's copies behind those dirty pages, which would also explain the 7.7 s above. A large fill now writes back as it goes. [Later runs](three-hot-actors.md) found the dirty pages, also without mirrors.
A full disk would look the same. And cuts of gigabytes, as after a fill, stretch the next period for all three, so that they keep to 400 MB/s.
Three agents of an eighth of the memory and 320 MiB of files, on a disk, stayed under 3.3 s old.

With the whole cluster on four cores of a busy machine, tmpfs and 2 GiB of files, the mirror **gained nothing**: from the death to 90% took 9.7, 9.4 and 10.1 s before, and 12.8, 10.9 and 9.8 with a9fca1fd.
The stores take those cores for the upload, and again for the first cut.

## Changes beside it, whose own gain in a death was not measured

- **A restored hot actor's memory is left open** (a9fca1fd), as [a cut leaves it](hot-cuts.md). Otherwise its first second takes 55,000 faults (computed), and its first cut a twin. That cut now stores those regions whole.
- **Large routine generations are sent to the follower, and hot memory stays ahead of files** (e3545cdd). A hot actor whose budget paid for every cut took 16 s to rebuild between machines. After 1,000 requests its memory shared the turns equally with seven volumes.

## Processor time

Packs now go to the follower over corked HTTP/1. Writing TLS fell from 9.5% of the workers' profile to 2.7%, and the mirror took about half of that back.
The workers used 1.48, 1.65 and 1.29 cores before, and 1.48, 1.51 and 1.28 after, so **no gain shows**. The rest is flat:

| Step | Share |
|---|---|
| Hashing, compressing and encrypting | 22% |
| Writing and removing the spool's and the follower's files | 14% |
| Merging the spool's sparse packs, which halves what a takeover would upload (estimated) | 12% |
| TLS and TCP, at both ends | 9% |
| Reading the actor's memory | 7% |

## Not built

- **The upload before the claim** would gain 0.9 s. Sweeps would have to spare the packs of every false alarm until the epoch ends, and the store needs a new right.
- **A thaw before the commit** would hide the whole upload. But the actor would run from a generation that may never exist.

## Attempt to break it, by a model that had not written it

A Python program rewrote, patched, truncated, punched and removed files, and kept a CRC of each block in memory. After each fault it compared every block past its page cache, and its own memory.

| Actor | Faults | Rebuilds on a mirror | Wrong bytes |
|---|---|---|---|
| Hot, with 160 MiB of memory and under 100 of files | Twice each: a death after a rollback, a `restart`, a pause of the owner for about a second, or the follower's restart or drain; a rollback during a failover or a suspension; a death with the follower stopped as an update began, or with its packs cut short; the successor's restart; a killed block server; a move. Once the follower's disk was filled: the mirror went, and was back 61 s after the room | 19 of 34 | None |
| Not hot, with 1.1 GiB of files | Seven deaths, with rollbacks and restarts of the successor | 7 of 11 | None |

Staleness is judged by where a block is stored, which includes its frame's checksum, so a generation's number that is used again cannot confuse it. `TestDiskMatchesModel` now begins with a mirror that may be damaged.

**One fault.** Blocks that were discarded after the mirror's last update, or before their first read, kept their room for as long as the instance ran: 16 MiB for 68 KiB in the test.
The sweep now frees them. See `TestAVolumeGivesBackTheRoomOfMirroredBlocksThatItDoesNotUse`.

Only read: a mirror on an image, and which pages a restore leaves unprotected.
