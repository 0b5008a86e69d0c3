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
