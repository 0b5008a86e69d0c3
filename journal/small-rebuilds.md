# What a small rebuild costs

## Problem

A worker's 75 small actors, rebuilt on one machine of 32 cores, lost 9 to 11 s, and 100 copies of a template took 2.3 to 2.5 s. The targets were 5 s and 1 s.
Neither has many bytes to load. We timed each statement of a rebuild in an instrumented build, and sampled processors with `perf`, on 3 to 11 cores of a busy machine with Linux 7.3.

One copy of a Python template alone took 110 ms: 21 for the block server to load, 7 for the rest of the volume, 30 for the sandbox, 4 for the network and 40 for the processes.
In a burst each took about 700 ms of processor time, with its first cuts and its end: a third in the worker, a fifth each in the block server and the store, and a tenth in the sandbox's two helpers.
No part stood out. The rebuilds proper were less than half of what a successor did in the 6 s after a death.

## Changes

| Change | Evidence | Its own gain |
|---|---|---|
| Forks that wait for their parent's head share one turn and one swap, and write their own heads side by side | Each held the turn for five calls to the store, which is 20 s for a hundred at S3's 40 ms (computed) | None seen on Stet's own store; not run on `--as-s3` |
| A wait for a loop device no longer rewrites the volume's state every 2 ms | 540 ms of processor time in 75 rebuilds | That |
| A block server collects less garbage in its first 5 s | A quarter of its time | Not measured apart |
| The survey for secrets uses no regular expression, and `/etc` is not matched name by pattern | 5 ms a start | Not measured apart |
| Actors that are admitted together share one pass of the watchdog | Each pass opens a file for every actor | Not measured apart |
| A builder takes the lock on device numbers twice less | Waits for it were a tenth of a crowded rebuild | Not measured apart |

Those together, with the changes to [the refill](cold-page-cache.md#from-the-mount-on), on a quiet machine with 32 cores and Linux 6.18. The builds took turns.

    stet bench --actors 75 --memory 96MiB --files 16MiB --workloads c,node,python --workers 4 --windows 0 --drains 0 --rest 2s --deaths 1

| Worst, seconds | Before (1fd808b1) | With them |
|---|---|---|
| Idle agents lost | 6.1, 5.5 | 5.2, 5.3 |
| Typical ones | 6.4, 5.9 | 5.8, 5.3 |
| Hot ones | 8.7, 9.2 | 7.5, 8.7 |
| Volume, sandbox and network, median | 2.0, 1.7 | 1.6, 1.7 |
| Processes, median | 0.36, 0.32 | 0.31, 0.44 |
| The last of 100 copies answers (`BenchmarkAHundredCopies`) | 4.0, 2.8, 2.6 | 2.6, 2.5, 2.7 |

A third run of each build passed our limit of 100 s, and we did not find out why. **Both targets were missed, and the gain is near the noise.**

## A grace period under the lock

Those runs start about 40 sandboxes a second on 32 cores, and our own machine did 35 on eleven. So something there takes 25 ms a start, one at a time.

[An earlier fix](device-numbers.md#grace-periods-under-the-lock) closed the pool's probe in the background, since that waits for an RCU grace period. But the builder ran with `GOMAXPROCS=1`.
The closing goroutine took that one slot into the kernel, and Go takes up to 20 ms to notice. The lock's holder needed the slot before it could let go, to stop its heartbeat.

Our machine's grace periods are too short to show that, so we added 10 ms to each such close. A lone start then held the lock for 23 to 26 ms. With eight slots, and a heartbeat that stops without a handover, it held it for 3 to 5.
A start's four plugs are now also detached side by side, so that one grace period serves them.

**That guess was not borne out.** With that delay, 75 starts at once on eleven busy cores took 0.76 and 0.97 s before, and 0.87 and 0.97 after; without it, 0.80 and 0.88 against 0.98 and 0.99. Those were bound by processors.

The second reader then timed it on the quiet machine with 32 cores and Linux 6.18. The two builds differed in that commit alone (`2ed361d2`), and took turns at `wave.sh` of the branch `wip/rebuild`, less its line for the refill.

| Seconds | Without it (`7f390290`, branch `tried/one-slot-builder`) | With it (`895bbb8b`) |
|---|---|---|
| From a worker's kill to the last thaw of its 75 actors | 2.7, 2.9, 3.7 | 5.5, 2.5, 3.0 |
| Their sandboxes, median | 0.51, 1.03, 1.18 | 1.72, 0.79, 0.93 |
| 100 forks at once | 2.9, 2.8, 2.8 | 4.5, 7.3, 3.1 |
| Their sandboxes, median | 0.46, 0.59, 0.57 | 0.86, 1.11, 0.60 |
| The last of 100 copies answers | 5.3, 2.8, 3.1 | 2.7, 2.6, 6.5 |
| The machine's processors waited for their host, summed over the run | 23, 6, 14 | 112, 63, 87 |

**It gains nothing that can be seen, and sandboxes still start at about 40 a second.** Nor is it shown to be slower: the host was busier in all three of its runs, and we do not know whether by chance.
A lone start from an image took 0.21 to 0.28 s without it, and 0.24 to 0.31 with it. So the change was reverted.

## What many machines showed

Both of these came from the logs of 256 failovers on workers of 8 cores. Neither fix has been run there.

**A sandbox took 2 to 6 s on idle processors, while the disk was 100% busy.** Ext4 begins to write a file that is renamed over another, and freeing that file at the next rename waits for the write.
A start replaced its two state files three times. `statefile.SaveUntilReboot` exchanges the names instead. Beside a large write, the worst of 60 series of three saves took 453 and 4 ms with renames, and 0.6 and 0.2 with exchanges.

**Idle agents waited for all their memory,** for 1.3 to 4.5 s. Their pace was read from their last eight generations, and one that changes nothing makes none: three minutes after its start, its first was still among them.
Generations from over 30 s before the cut no longer count.

## Second reading, by a model that had not written it

| Tried on a local cluster | Result |
|---|---|
| 20 actors started at once, suspended and resumed at once three times, and failed over twice | No two shared a device number. Each kept those of its volume and its overlays. A stranger's mounts were not tried. |
| A killed worker's actor directories put back with every file empty, as after a power loss | It started, and its actors came back whole. |
| The same with each file at its length, and full of zeros | **The worker did not start**, as it could not parse `sandbox.json` and `volume.json`. Those two are now read by `statefile.LoadUntilReboot`, which takes zeros for no file. A synced file that has them is still an error. No real power was cut. |

By reading only: of two who detach one plug, one still fails. A wrong judgement of an actor's pace only picks another way to load it. `base/batch` gives no caller an earlier result.

## Tried, or only reasoned about

| Idea | Verdict |
|---|---|
| One survey for secrets in the worker, shared by the starts under way | Built, and taken out. It looks at the worker's mounts and not at those that the builder uses, and two tests of hidden secrets failed. It would save 6 ms. |
| A stock of block servers that have been started | It would save 21 ms of a lone start and nothing in a wave. A server is known by the directory in its command line, also to the last release. |
| The builder as a thread of the worker | Go copies the whole address space for a child with a new user namespace. |
| Ordinary mounts without the lock, redone if they get a number of the pool | At thousands of numbers a second they would take about a third of the chosen ones, and an overlay does not show those of its layers. |
| A cache of what `resize2fs` writes, for starts from an image | It took 72 of 240 ms on a busy machine. Not built, as we had no figure from a quiet one. |

## A drain's blackout

Nothing was changed for it alone. Between machines, half of it is the copy of memory and a fifth the volume and sandbox, which [cannot be built ahead](warm-moves.md#a-drains-blackout-again).
When many workers drain, the last cut and the swap [wait for the store](many-machines.md).
