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

## What is left: 38 sandboxes at once

On 32 cores and Linux 6.18 the sandboxes are now the largest part, though the 8-core profile had cleared them. Each takes 1.5 to 2.2 s with 70% of the processors idle, against 0.2 to 0.5 for twelve on Linux 7.3.
Then come 0.5 to 1.1 s for the processes, and about 0.6 from there to the thaw, as the head is read and swapped only after the rebuild.

We did not split that wait between the old volumes' end and the lock of [device numbers](device-numbers.md). The lock is the suspect: a start takes it eight times, and nearly all finish together.
Before an RCU wait was taken out from under it, they took 2.3 to 3.2 s. Next to try: mount without the lock and redo a mount that got a number of the pool, and swap the head while the rebuild runs.

These were tried on that machine, in one or two deaths each, and none stood out from the noise. They were not kept.

| Change | Typical agents' median first answer (s) |
|---|---|
| None | 3.8, 4.1 |
| The volume's load begins before its mount | 4.2, 4.1 |
| Also, idle and hot actors let busy ones build their sandboxes first | 4.0 |
| Or also, memory is decoded while the sandbox is built | 4.6, 3.9 |

## Against the last release

`17b30ae` and `5cecbc3`, in this order, with the command in [the manual](../docs/performance.md#the-reference-worker). Seconds lost are median / worst.

| Build | Deaths | Idle | Typical | Hot | Processors beside the agents | Withheld by the host (s) |
|---|---|---|---|---|---|---|
| Old | 1 | 9.0 / 12.0 | 19.2 / 26.1 | 64 / 65 | 3.0 | 49 |
| New | 5 | 4.3 / 7.1 | 6.5 / 9.1 | 58 / 68 | 4.4 | 62 |
| Old | 1 | 9.5 / 12.0 | 17.0 / 30.3 | 58 / 76 | 3.1 | 6 |
| New | 5 | 4.5 / 5.9 | 7.2 / 21.8 | 47 / 78 | 4.3 | 310 |
| New, `--together` | 2 | 4.4 / 5.7 | 7.2 / 7.9 | 50 / 65 | 4.8 | 1,748 |

The last run met its time limit in the check after its second death. All other checks passed. The 21.8 s is a slow climb, whose cause we did not find.
Hot actors' age is set by the byte budget. Their climb is worse than the last release's: 9 s against 2.

## A long turn

A Python program with 1 GiB of memory and 5 GiB of files ran for 42 minutes under one `stet exec`, on a local cluster. Each step hashed and rewrote pieces of both, in a chain. Its worker was killed and wiped ten times.
Its output and its final digest of all that state were those of a run outside Stet, on `dc6940f` and again on `02ead66`.

## By the work at stake

Hot memory came last because a hot actor had lost a minute already. Between machines its rebuild then took 11.6 s. Now that its cut is seconds old, it should come first.

To reverse the waits would leave processors idle whenever the first load waited for something else. So each bulk load takes a turn for every 2 MiB that it fetches and decodes, earliest deadline first (44867275, 73de2251).
A load's rank is a delay added to its deadlines, so none starves, and each turn adds a millisecond, so a small load passes a large one.

- **Wrong first:** turns for decoding alone. With the store as the limit they ordered nothing, and a hot actor's files were in before its memory, which took 3.5 s.
- Turns that also covered the fetch left that at 3.4 s. Reading then showed that pages hold their turns while they wait for their patches, which needed turns too. Patches now take none. That case without a follower was not timed again; with one, memory came first.

Four idle and three typical C agents of 1 GiB, all onto their follower. The whole cluster had four cores of a machine at a load of 100 to 700. The builds took turns, and every check passed.

| Worst, seconds from the kill | 235eed42 | 914de070 |
|---|---|---|
| An idle one answers | 2.4, 2.6 | 2.8, 2.2 |
| A typical one answers | 2.5, 2.8 | 3.0, 2.6 |
| A typical one is at 90% | 4.8, 6.9 | 5.9, 4.9 |

**That shows no gain for these two paces,** and with the cut's age it misses 3 s. Of a typical one's rebuild, 0.6 to 1.2 s were its volume and sandbox, which on one kernel wait for the dead worker's, and 1 s its processes. It was not run between machines.

## Beside a hot actor with few files

[The reference runs](true-benchmark.md) had idle and typical agents lose up to 4.7 and 8.7 s, and the median was a second worse than 235eed42's. To tell the wave from the hot agent's 5 GiB, we gave all 13 agents 200 MiB of files, and put the cluster on tmpfs.
A quiet machine with 32 cores, three deaths each, in turn:

    stet bench --actors 13 --files 200MiB --workloads c,go,node,python --bandwidth 17MB --rest 15s --workers 2 --windows 0 --drains 0 --deaths 1 --phase 0 --scratch /dev/shm

| Worst, in seconds | 235eed42 | 9893dd2f |
|---|---|---|
| Idle: lost | 2.3, 2.2, 2.2 | 2.2, 2.3, 2.2 |
| Typical: lost | 30, 32, 29, nearly all of it age | 3.15, 2.96, 3.08 |
| Typical: first answer | 1.7, 1.6, 1.6 | 1.7, 1.8, 1.6 |
| Typical: then to 90% | 0.9, 1.1, 1.1 | 1.1, 0.9, 0.9 |
| The median over the mix | 2.3, 2.0, 2.1 | 2.1, 2.3, 2.2 |
| Volume and sandbox | 0.3, 0.4, 0.4 | 0.6, 0.8, 0.6 |

So the wave itself has not become slower. The lost second goes with the large volumes or the disk; the run does not tell those apart. We did not look into the old typical agents' ages on this small budget.
Volume and sandbox take longer, most likely since small volumes now load beside them. In two traces on four cores the dead worker's device numbers were free before the rebuilds began.

A typical agent's 3 s are 0.7 of age, 1.5 of lease, up to 0.3 of rebuild and a second's climb. Two agents alone had no such climb: 73 to 95% of their rate at once, and all of it after 0.3 s.
In that second a successor also removes its copy of the packs (0.09 s of a processor for each actor), and takes each actor's first cut (0.1 s, half of it sampling the working set).
A new worker had not begun to count [the kernel's work items](pause-of-writers.md) either, which it now does at its start.

## Idle actors behind busy ones

Between machines of 8 cores, idle Node and Python agents were thawed at 1.5 s and answered at 2.8, just as the typical ones' memory was in. Four cores here showed the same, with two or three typical agents of 1 GiB beside two idle ones. Each figure is one death on a busy machine.

| Change | Its own gain |
|---|---|
| An idle actor's working set had the rank of its untouched pages, the last. It now comes before typical actors' memory | None by itself: Node answered at 1.84 s against 1.79. That had been our first guess |
| Bulk loads decode on one processor fewer than there are. Sixteen turns on four processors left Go no moment to poll, so each fault and each reply of the store waited its turn | Node answered at 1.9 s against 2.6 and 2.7. The step of a thaw took 3 to 12 ms, against up to 76. The last typical agent answered at 2.9 s against 2.6 and 2.75, so it may pay for that |
| Only three turns in all, to test that cause | Node 1.7 s, and the last typical agent 2.3. Not kept, as a fetch from the store needs more under way |
| An actor is idle under 12 MiB of recent change, not 4. Idle Node agents had 3.7 to 7.4, and typical ones 26 to 31 | In half the deaths Node had been loaded whole, after the typical agents: 1.2 to 1.6 s for its processes, against 0.3 |
| That limit grows with the time between cuts, as a ticking actor's eight generations span 40 s | Not measured |
| Memory is decoded while the sandbox is built, and then copied | Worse: the last typical agent at 2.3 and 2.55 s against 2.0 and 1.9. Not kept. It might pay with idle processors |

**Left.** A typical actor's thaw waits for all its memory, at 1.6 s of a processor for each GiB here. Between machines over half of that was the host's backing of fresh pages. With three for each successor of 8 cores, that misses 3 s.
