# The reference worker

75 actors of 200 MiB of memory and 200 MiB of files on one worker, with 19.5 MB/s for checkpoints. Neither target for seconds lost is met yet.

## Figures

    stet bench --actors 75 --memory 200MiB --files 200MiB --windows 0 --deaths 1 --drains 0

| Worst of the group, in seconds | Baseline, run 1 | Baseline, run 2 | `71e3cb2` |
|---|---|---|---|
| Typical (27): seconds lost, median / worst | 14.1 / 70.9 | 13.4 / 60.8 | 15.6 / 17.6 |
| Typical: age of the cut | 59.3 | 49.5 | 6.2 |
| Typical: death to first answer | 11.6 | 11.4 | 10.0 |
| Typical: then to 90% of its rate | 1.0 | 2.0 | 4.4 |
| Idle (45): seconds lost, median / worst | 12.9 / 14.9 | 12.4 / 16.1 | 10.1 / 12.6 |
| Hot (3): seconds lost, median / worst | 121.8 / 142.8 | 139.6 / 143.1 | 93.2 / 94.7 |
| Hot: age of the cut | 103.8 | 101.9 | 82.2 |
| Hot: death to first answer | 11.7 | 11.4 | 8.8 |
| Hot: then to 90% of its rate | 27.5 | 32.5 | 4.2 |

Each column is one death, and every agent passed its check afterwards. The last two ran in turn on one machine, and the first on another.
The baseline is `6182858` with the fix for Linux 6.18, the fix to the benchmark's timing of a kill, and up to three tries for each move
of the set-up. It needed a second try in both runs. The typical median and climb are worse than the baseline's.

    stet bench --actors 75 --memory 200MiB --files 200MiB --windows 3 --deaths 1 --drains 1

| `71e3cb2`, median / worst | Idle | Typical | Hot |
|---|---|---|---|
| Pause (ms) | 3.6 / 19.2 | 10.5 / 21.3 | 2.7 / 9.1 |
| The same in the control run (ms) | 3.7 / 6.9 | 6.0 / 8.1 | 0.8 / 9.4 |
| Checkpoint age (s) | 2.7 / 6.1 | 3.2 / 6.5 | 84 / 101 |
| Slowdown (%) | 0.1 / 1.4 | 1.7 / 2.7 | -0.4 / 0.6 |
| Acknowledgment (ms) | 60 / 213 | 204 / 2,215 | 113,005 for one; two never returned |

Extra memory at peak was 17% of the actors'. The hot pauses cover 15 s, which may have held no hot cut. This run was stopped after 820 s
while it waited for those two acknowledgments, so it has no death, and drains of 75 actors are unmeasured.

The whole cluster shared one 32-core virtual machine (AMD EPYC, 125 GiB, Linux 6.18) and its one disk. The host had other tenants: its processors
were withheld for 0.1 to 2 cores on average. The actors of the dead worker went to two others on that machine.

## A settled worker

A move leaves every checkpoint young, so the deaths above understate a hot actor's age. With `--settle` the worker is watched first.

    stet bench --actors 75 --memory 200MiB --files 200MiB --windows 0 --settle 90s --deaths 1 --drains 0

| Median / worst | `ddd961b` | `7908636` | `9ac2aa6` | `9ac2aa6`, valve off |
|---|---|---|---|---|
| Typical: seconds lost | 14.2 / 17.5 | 11.9 / 14.8 | 15.6 / 22.2 | 15.9 / 18.5 |
| Typical: death to first answer (s) | 7.5 / 9.7 | 7.7 / 9.4 | 9.5 / 10.8 | 9.7 / 11.1 |
| Typical: then to 90% of its rate (s) | 4.1 / 5.6 | 2.1 / 3.3 | 4.4 / 10.6 | 4.1 / 8.7 |
| Typical: checkpoint age while watched (s) | 2.8 / 13.8 | 2.5 / 107 | 3.7 / 110 | 2.4 / 5.1 |
| Typical: acknowledgment (ms) | 157 / 1,620 | 74 / 939 | 109 / 19,855 | 80 / 216 |
| Hot: seconds lost | 154 / 160 | 156 / 190 | 173 / 179 | 56 / 67 |
| Hot: checkpoint age while watched (s) | 92 / 136 | 88 / 168 | 110 / 157 | 53 / 105 |
| Uploaded by idle, typical and hot actors (MB/s) | 0.7, 11.8, 8.7 | 0.3, 10.4, 0 | 0.8, 18.1, 3.3 | 0.4, 9.9, 7.9 |
| Processor time withheld by the host (s) | 27 | 6 | 299 | 258 |

Each column is one run. The first two shared a machine; `ddd961b` had the newer benchmark copied in. Another pair, on a host that withheld 1,000 to 2,000 s, reached no result in 330 s.

- `7908636` had the [wrong guess at first checkpoints](bytes-and-cadence.md).
- In `9ac2aa6`, the valve in `blob.Gate` paced every pack over 1 MiB, a typical actor's too. We think that the set-up's moves slowed the one disk and so closed it.
  The last column is the same commit with the valve never closing. Since `c4755e6` it paces only hot actors, which this table does not cover.
- The hot age of 105 s probably dates from the set-up: a moved hot actor's first upload has no savings. Had the worker died then, 117 s would have been lost.
- The run of `9ac2aa6` also drained the worker, in 64 s. Blackouts were 1.8 / 3.3 s for idle actors, 2.1 / 3.0 for typical and 1.5 / 10.0 for hot ones.

One run of `9e80759`, which has that change, lost 13.5 / 15.8 s for typical actors and 154 / 154 for hot ones, so **the hot actors' gain was gone**. The host withheld 27 s.
Uploads were 0.4, 11.3 and 6.0 MB/s, which is under the limit of 19.5. The valve is the first suspect, but was not tested. Typical checkpoints were 2.4 / 25 s old, with a p99 of 5.0, and acknowledged in 78 / 156 ms.
A run of `560c5bd` with `--windows 6 --deaths 0`, on a host that withheld 1,016 s, gave the pauses and the drain in [the manual](../docs/performance.md#the-reference-worker). Its worst ages were 5.1 s typical and 115 s hot.

By arithmetic, a hot actor's 60 s is at the edge of this bandwidth and 30 is beyond it. Three checkpoints of about 190 MB take 60 s on the 9 MB/s that others leave,
49 s if typical actors sent only their 7.4 MB/s of new data, and 25 s on the whole link. The upload and the restore come on top.

## What went wrong, in the order found

These come from single runs with extra logging, on machines of the same kind.

| Seen | Cause | Change |
|---|---|---|
| No actor started | Linux 6.18 misnames mapped files of nested overlays | [user-namespace.md](user-namespace.md) |
| A move failed: files did not reach the disk in 120 ms | Two slow attempts used up the patience | A cut tries on while its limit grows, and a move allows 2 s at once |
| A move failed with `SlowDown` | The disk sustained 0.4 to 0.9 GB/s, and a pack of just over 8 MiB took 16 in the store | Packs stay within 8 MiB; `blob.Gate` narrows the uploads |
| Moves timed out | A queued upload never noticed that it was hurried; a hot actor's rounds outlasted the limit | It looks every 50 ms; no round begins after 20 s; the limit is tripled |
| Typical Java agents' checkpoints were 56 s old | After one large checkpoint they queued behind hot actors, gathered changes, and so queued again | An actor queues only if its dirty bytes are many now. Worst age 8 s |
| Every first answer came after 13 s or more | The benchmark waited until the dead worker had been cleared away | It now asks meanwhile |
| Typical agents took 9 to 12 s to reach 90% | Four volumes at a time loaded at 1 GB/s, and all agents recovered just as that ended | One at a time on each worker, with rests. Worst climb 4.4 s |
| Hot checkpoints were 78 to 154 s old | Typical and idle actors took about 17 of the 19.5 MB/s. A typical checkpoint was 1.5 to 4.6 MB, and up to 7.4 at worst | One generation in eight compacts while a hot one runs. Worst age 82 and 101 s |

Our first guess, that loading all volumes a second after their restore delayed memory, was acted on before any death was measured. It seems right for the
first answer (10.0 s against 11.4), but the baseline's typical agents were at full rate sooner after theirs.

## What is left

- **Typical.** The first restore begins 4.7 s after the death, and the rest is processor time for 20 GB of memory on one machine. In a profile,
  decompression had 16% of all cores, the store 15% and fetching 10%. More machines, or loading on demand, should shorten it; neither was tried.
- **Pauses.** In a run with a worst of 60 ms, the medians were 2.8 ms to stop, 6.9 to read and 1.9 to release. Another had a worst of 97 ms.
  Nothing here was aimed at them.
- **Memory.** The worker held 1.3 GB and the 75 block servers 0.9. Buffers for packs were 248 MB of the worker's 625 MB of heap.

## Half the worker at its full rates, with one scheduler

    stet bench --reference --actors 38 --workers 2 --windows 0 --drains 0 --settle 40s --deaths N [--stet OLD]

All 75 at their full rates saturated 32 cores and filled the disk before they were all saved. The runs below were on an otherwise idle machine with Linux 6.18; the last four alternated.
Ten deaths of each build were planned, and time ran out.

| Median / worst seconds lost | Deaths | Idle | Typical | Hot | Processors beside the agents | MB/s sent |
|---|---|---|---|---|---|---|
| 5cecbc3, watched for 30 s | 1 | 9.7 / 12.7 | 16.2 / 21.6 | 62 / 73 | 3.8 | 32 |
| 295cae4; the host withheld half the processors, and checkpoints were up to 7.9 s old | 0 | | | | | |
| 5cecbc3; the host withheld a tenth | 1 | 9.1 / 11.6 | 15.1 / 26.0 | 45 / 63 | 3.4 | 57 |
| 295cae4 | 3 | 5.6 / 8.5 | 8.8 / 10.3 | 47 / 56 | 4.7 | 66 |
| 5cecbc3 | 0 | | | | 3.3 | 40 |

- The cut's age is down from 5 s to 0.6, and the lease from 4.4 s to 1.5. The wave of rebuilds is now the largest part: eight agents alone answered 1.6 to 1.8 s after the death.
- With its blocks fetched as it read them, a typical agent ran at 87% of its rate for over 10 s, as each miss cost 3 ms. Small busy volumes now load from the end of the rebuild.
- Over half of the worker's processor time is compression, so it follows the bytes. The new build sends more because hot actors get their share, and may run up a debt.
- Two earlier runs ended with a shell agent that could not be restored: [mapped files were misnamed](user-namespace.md).
