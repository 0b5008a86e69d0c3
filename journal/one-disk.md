# A hot actor shares its disk with its checkpoints

## Problem

The full-size hot agents have 5 GiB of files and a memory limit of 4 GiB, so about 1,000 reads a second miss their page cache. They saw turns of
over 100 ms while no stop lasted more than 45. A sampler of kernel stacks found 356 of 385 samples of such turns in a read, and the block server
nearly always waiting for the host's disk. We had put three things in that read's way:

- The block server dropped the host's copy of the blocks after every 512 MiB of traffic, so a miss had to go to the disk.
- That same call started writing everything that was dirty, at once.
- Eight copiers queued spilled pages together.

`stet bench` then showed a fourth cause, and explained the checkpoints that had failed for no recorded reason as far as we could reproduce them.
Copying ahead can take seconds on a busy disk. The volume had been flushed before those, so the pause met tens of megabytes of dirty files,
ran into its limit of 80 ms, and was given up.

## Options

The C agent at 300 MiB/s, on an 8-core virtual machine with the whole cluster. One store shared the agent's disk and two were in memory, and
generations were kept for 5 s, so that they would fit. Its longest turn in each 5 s, in ms, one run each:

| Build | Samples | Median | Worst | Turns a second |
|---|---|---|---|---|
| Before | 20 | 25 | 99 | 7,489 |
| ec69ed2: write back 2 MiB at a time; two spill writes at a time for the node; keep the host's copy while the actor misses | 20 | 12.5 | 164 | 10,377 |
| c45f0c0: also keep it while the actor writes in bulk; without the agent's first reading of all its files | 24 | 13.5 | 48 | 9,026 |
| 4a87527: flush every 10 ms until the cut; disk capped at 400 MiB/s | 24 | 24 | 65 | 8,110 |

Without checkpoints the agent made 11,693 and 12,259 turns a second. The 164 ms was one read of a block that had been dropped while the agent filled its files.
On the capped disk copying ahead does not catch up, so the cuts took 8 s and used a twin, and paused for 16 to 54 ms. Before the last change `stet bench`, on a 32-core machine whose three stores
shared the disk, gave 40 and 124 of 34, and logged flushes of up to 156 ms.

The host's copy is clean page cache, which the kernel takes back when it needs to. On a host with no memory to spare, misses go to the disk again, and only the shorter queues help.

## Result

At 04a9aa5, on the same machines, 104 samples each. The two stores in memory took 18 of the 32 GiB, so the host could not keep the whole volume cached.

| Agent | Median | p99 | Worst |
|---|---|---|---|
| C | 24 | 67 | 94 |
| Python | 27 | 82 | 83 |
| Java | 28 | 101 | 148 |
| Java again, 100 samples, on another machine | 30 | 76 | 167 |
| Java, 100 samples, with stale short runs dropped from the host's cache (not kept) | 33 | 87 | 90 |

No checkpoint failed in the first three. Three quarters of the samples in long turns were still reads from the disk. The machines' hosts were busier than in the runs above: the C agent's control run
had a median of 10 and a worst of 61, against 2.4 and 3.4 earlier.

## Only reasoned about

- **I/O priorities.** They order the scheduler's queue, but the writes are already in the device's.
- **Not spilling.** A hot actor would cost 75% more memory. It is now the first step for [actors that no twin can hold](holding-a-cut.md#where-no-twin-helps).
- **Leaving a hot actor unprotected between cuts.** Write faults took 6% of the agent's time in a profile. This would save part of them, and spill all its memory in place of three quarters.

## A wrong guess

We suspected the raised processor priority of compression and the stores. The agent was runnable in only 28 of those 385 samples.

## It was a lock after all

Later the same sampler, run on the block server too, showed the agent in one read for up to 189 ms while no thread of the server waited for the disk. A read and a write took the same lock, and a write held it while it filled
the host's cache. A flush before a cut sends 128 large writes at once, and a read stood in line behind them all. Writes now hold that lock only to update the map.

The hot C agent with 4 GiB of files, on one 8-core machine whose disk the three stores share, one run each. A sample is taken every 5 ms of a read that has lasted over 30 ms.

| | Samples | Longest read, ms |
|---|---|---|
| Before | 578 | 189 |
| After | 0 | |
| After, the Java agent | 6 | 60 |

All three runs ended early, because the stores filled the disk.
