# The wave of rebuilds

## Problem

One actor answered 1.6 s after its host's death, but 38 took 4.5 to 7.7 s, and typical ones 2.8 s more to reach their rate.

We profiled a sixth of the reference worker (12 agents) on 8 cores. Every processor was busy for 8 s. Of 42 s of processor time in the first six:

| Part | Seconds |
|---|---|
| The store | 11 |
| The worker's requests to it | 5 |
| Decoding | 6 |
| Installing pages | 2 |
| Block servers | 3 |
| Cuts of the actors that had just been restored | 3 |
| Sandboxes, which we had suspected | Under 1 |

Only a fifth of those bytes were needed for idle and typical actors to work. The rest was a hot actor's memory, and idle actors' untouched pages.

## Changes

Each row has the ones before it. Times are of the four typical agents' first answers, over two to four deaths.

| Change | First answer (s) |
|---|---|
| None | 3.4 to 4.7 |
| All rebuilds begin at once, and hot memory and backfill wait for the others. Reads pass by the SDK's middleware | 2.6 to 3.4 |
| [MinLZ](codec.md). The store serves frames from one replica with no read index, and writes 256 KiB at a time | 2.0 to 2.7 |
| Workers hash runtimes ahead of time, and a process's own code is read ahead | 2.1 to 2.7 |
| [Followers](followers.md) | 1.6 to 2.0 |

The hashing shows in no such figure, where other work fills the wait. It took 0.6 to 0.9 s of a fresh worker's first Java or Node rebuild.

A pool of helper processes was not built: they start in 40 to 150 ms, inside the lease's wait. Nor was loading a busy actor on demand: it touches 280 chunks a second at random, and so is at full speed only once all are in.

## The climb

A typical agent reads 40 pieces of its files a second, so it keeps 90% of its rate only if a miss takes under 2.5 ms. Misses took 1.3 to 2.5 ms on a calm machine, and 5 to 8 during the wave.

| For a small volume | At 90% of its rate (s) |
|---|---|
| Blocks on demand, and a gentle load | 3.1 to 7.0 |
| Loaded at full speed after the other rebuilds | 4.8 to 6.2. The actor is slower during such a load than with misses |
| Loaded at full speed after its own rebuild, or beside it | 3.3 to 7.5, and 3.5 to 3.7 with a follower |

The last was kept, since most of it falls in the lease's wait. A large volume cannot be loaded so. There a miss waited until the rest of its frame was in the block file, and for the gentle load's
writes. The wanted blocks now come first, and the gentle load gives way.

A single-threaded Python agent also stood still for exactly 1 s after most failovers. The gateway had opened a connection for a request that was given up meanwhile, and kept it for later.

## A local cluster's own costs

The dead worker shares the kernel, so each rebuild waits 0.3 to 0.7 s for its loop device to come free. That is in every figure from one machine.
