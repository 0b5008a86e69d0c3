# Loading a hot actor's volume

## Problem

A hot agent answered 1.5 s after its host's death, and then made a fifth to a half of its turns for ten more. It reads 2,400 pieces of 16 KiB a second, all over 5 GiB.
Three things came one after another: the block server waited to see it starve, the load ran at 0.3 to 0.5 GB/s, and only then was [the page cache](cold-page-cache.md) refilled.

## The limit

A file takes one write at a time. These are the seconds in which a C program put 1 GiB into a sparse file, in scattered pieces of 256 KiB, one run each:

| Wall / processor | tmpfs | ext4 |
|---|---|---|
| `pwrite`, one thread | 0.50 / 0.50 | 0.25 / 0.25 |
| `pwrite`, four | 0.59 / 2.16 | 0.34 / 0.81 |
| Through a mapping, four | 0.34 / 1.38 | 0.79 / 3.16 |
| `O_DIRECT`, four | 0.65 / 1.83 | 0.77 / 0.29 |
| Four files | 0.14 / 0.55 | 0.08 / 0.30 |

A prototype had used six streams and a mapping. But more writers only spin, and on a disk a mapping costs twelve times as much. One thread that does nothing but write has a limit of 2 to 4 GB/s.
Keeping the base in several files of its own would lift that. It was not built: a rewritten block would then have three places on the disk.

## Changes

1. **A pipeline** (44867275). The worker decodes in parallel and gathers small pieces. In the server one goroutine reads the socket, and one writes. The wire is as it was.
   The last 128 MiB used come first, and then one order for all the rest, from the newest pack to the oldest. In a failover it begins before the mount.
2. **A small read passes the load** (b93c2439). It fetches its own blocks and stores nothing, so it waits neither for the writer nor for another read. A block that is overwritten whole never needed a fetch.
3. **The page cache is refilled right behind the load,** four files at once, and by directory (b93c2439).
4. **The first routine cut waits for the load** (332f3f27, 73de2251), for up to 3 s. I had expected cuts of everything. They were small: the slowed agent looked typical, and was cut every 0.6 s. The gain of this by itself was not measured, and it has no test.

`BenchmarkLoad` restores 2 GiB and reads it as that agent does. Medians of three, on tmpfs and four cores of a busy machine. Each row has those before it.

| | Load, GB/s | Then until reads take under a tenth of the time, s | Together, s |
|---|---|---|---|
| The pipeline | 1.23 | 2.4 | 4.1 |
| Four files advised at once | 1.38 | 2.7 | 4.3 |
| Refilling during the load, with fetches of its own | 0.83 | 1.9 | 4.5 |
| Small reads pass the load | 0.89 | 1.9 | 4.4 |
| Refilling only what is loaded, and by directory | 1.03 | 0.6 | 2.7 |

So the three middle rows gained nothing that this machine could show. I had taken the refill for slow, since it allocates every page in one thread. But 40% of the cores were idle: it was waiting for the reader to come by each file, which has a time constant of 0.85 s here, and of 2 s at full size.
Guessing a file's neighbours by inode number was rejected by reasoning, since ext4 may take an inode that was never written for damage.

On ext4 the last row gave 1.46 GB/s, and 0.86 in pieces of 16 KiB.

## Result

One hot C agent with 1 GiB of memory and 5 GiB of files, hot for 14 s before the kill, with a follower. The whole cluster was on tmpfs and ten cores of a quiet machine with 32, under Linux 6.18. The two builds took turns, and every check passed.
The second also has the followers' provisional cuts, so less of its memory came from the store.

| Seconds from the kill | a158d8a0 | 3ddfd8a9 |
|---|---|---|
| First answer | 1.8, 1.5, 1.5 | 1.6, 1.6, 1.6 |
| The first half second at 90% of its rate begins | 8.3, 11.7, 11.7 | 4.3, 4.3, 4.2 |
| The load, from the rebuild's start | | 6.5, 4.3, 4.5 |

That is 0.8, 1.25 and 1.2 GB/s, with the half second in which it gave way to memory, and **misses 1.5**. The cause of the slow one was not found.
Each run of either build later had a half second or two at 37 to 71%, which I take to be a cut's.

## Costs

- A false alarm now makes a successor write a hot actor's files until the standby is dropped.
- The refill opens files that the actor has not read, which a watcher or a lease sees.
- It may wait for a directory's blocks during the load. A worker that is killed just then [costs the volume](block-server.md), as one that waits in a cut does.

## Attempt to break it, by a model that had not written it

**A small read that the load overtook could hang, or get wrong blocks.** It asked the worker for the blocks that were missing when it began, and kept asking. But once the load has ended, the worker lets go of the saved blocks.
So a read whose fetch was slow or failed just then waited for ever: on a mounted volume, with a fetch that failed after 3 s, it never returned. On an image it was answered by the image, with its blocks or with zeros, which was shown in the fetcher alone.
Each try now asks for what is still missing, and the answer counts only for blocks that are missing after it. Then the load has not ended, so the answer is from the saved blocks.
`TestASmallReadThatTheLoadOvertakesGetsItsBlocks` fails in all three ways without that. It was found by reading.

**What held.** Nine kills of workers, each followed by a restart of the successor or an outage of the store as soon as an actor ran there, left no wrong block in two files of 256 MiB that were being written. Loads of that size may have ended before the second fault.
Eight actors that were moved eight times each, beside 15 starts and ends, kept their device numbers. The checker still catches the planted bug `load-hides-writes`.
