# Three hot actors on one disk

## Problem

With three hot agents of full size, [the followers' cuts were 24 s old](mirrors.md). One alone has 3 s. **This is better now, and still a miss.**

## Cause

We logged each cut's steps, and sampled free space, dirty pages and the disk's writes, in twelve runs of about 70 s on a quiet machine with 32 cores.
Both workers shared its disk, the stores were on tmpfs, and no worker was killed.

    stet bench --workloads c --paces hot --actors 3 --bandwidth 35000000 --workers 2 --windows 0 --drains 0 --phase 0 --rest 16s --settle 100s

Cuts came every 3 s until about 13 GiB of the host's pages were dirty. The disk then wrote 450 to 750 MB/s. A cut took 3 to 11 s to spool in place of 0.5, or 5 to 16 s to capture. Where we timed that, it was the volume's flush.
We infer that the kernel throttled both. The spools, the follower's packs, the volumes and the mirrors come to over 900 MB/s (computed), and the follower's first copy adds 10 GB.

It was not room, as 33 GiB stayed free. Nor was it the mirrors alone. Two runs also stalled for over 20 s during the fill, with few dirty pages. One of those hosts stole much processor time, and the other is unexplained.

| Changes, each on top of the last | Worst age in each run, in seconds |
|---|---|
| None | 18.6; 17.9 without mirrors; 49.7 with a stalled fill |
| One large cut does not stretch everyone's period (d388c905) | 32.6, 15.9; 20.3 without mirrors |
| A follower writes back each pack that it fetches (0a0af5b8) | 21.0, 18.1; 40.2 with a stalled fill |
| Provisional packs are written back once they are 12 s old | 8.6 (12.3 in its fill), 15.3, 16.2 |

The first two show no gain by themselves, except that the first does in the scheduler's simulation. With the third, the runs ended at 3.7 to 7.8 s, where those without it ended at their worst.
It sends the disk packs that might have died before the kernel wrote them. That cost was not measured for a single hot actor. Neither write-back has a test of its own.

Not built: keeping young packs in the worker's memory, where the kernel does not throttle them. Not run: a disk for each worker.

## A typical actor without a mirror

Between machines, one with 5 GiB of files had none after 70 s, in two runs of three. We found these by reading, and did not repeat the runs.

- The first look came while all its files were recent, or before its keys. The next waited for another 128 MiB. A large copy without a mirror now looks at each update.
- Removed actors' copies and mirrors kept their room for two to four minutes. They now go 5 s after they leave the follower's list.
- Unchanged: copies may take a third of the spare room, which is 5 GB of 20 free. That may not hold such an actor beside others. The worker now logs "no room to follow a busy actor".

The stalled fill did not come again in six fills of three smaller actors (80 MiB of memory and 30 of files each, 128 MiB of stage) on five busy cores. The worst age was 3.9 s. That says little of the full size.
