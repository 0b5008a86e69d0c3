# Bursts, from the owner's side

## Problem

[Six bursting agents beside 24 others](where-the-time-went.md#bursts), with all roles on one disk, lost 28 to 73 s at worst, and typical actors' cuts aged by up to 54 s. We suspected the spool: one more copy of each burst, in dirty pages.

## What was measured

That benchmark ran twice on 32 quiet cores, with a log of each step that took over 0.4 s. The branch `tried/spool-in-memory` (2c6d980d) has the log, the scripts and the switch.
The second run also has the follower's changes d03e6198 and 674bdf64, so the columns show no single change's gain.

| One run each | Spools on the disk, before those changes | Spools on a tmpfs, after them |
|---|---|---|
| Bursting agents lost, s | 70, 42, 35, 29, 10, 3.4 | 73, 70, 65, 38, 5.0, 3.6 |
| The oldest restored cut of the two worst typical and idle agents, s | 1.7 | 1.3 |
| Cuts that followers refused for their disks | 1,395 | 0 |
| Dirty pages at most, GB | 18.5 | 6.8 |
| Written to the disk, MB/s | 580 | 550 |
| A burst's flush, spool and delivery, median, s | 2.0, 0.9, 2.7 | 4.2, 1.1, 1.5 |
| Why the worst lost so much | Their followers had refused their cuts | Their followers had cuts, and gave up storing them at the deadline |

The disk sustains about 430 MB/s. The volumes take 145 of those, and the store writes each byte three times, so it takes 100 to 145 MB/s.
A death leaves about 6 GB to store, which is 40 s. **On that disk no owner's change can bring the silence to 10 s.** The seconds lost can get there only if those actors go on running unheard, which a takeover now allows for 45 s. That was not run again.

A burst's cut on its follower is up to 8 s old: 2.5 s until it is due, 2 to 4 s for the volume's flush, which ends only with the burst, and 2.5 s to encode and send 1 GB.

## What changed

| Change | Gain |
|---|---|
| A crowded disk asks only the large spools for their room | By reading, it is one way to the 54 s: a typical actor lost its spool of 3 MB, and then waited for the stalled store. |
| A routine cut goes to the follower after 0.4 s at the store, and not 1.5 | By arithmetic, 1.1 s of a typical actor's age at the start of each stall. Before the two deaths, 118 and 163 small commits had taken over 0.4 s. |
| The spool's note is replaced without a flush | Not measured here. |

## Not built

| Option | Why not |
|---|---|
| The spool in memory | The disk stayed saturated without it. It must outlive the worker, or a crash has every volume saved again, so it needs a mount of its own, and memory is what limits a worker's actors. |
| No spool for blocks, which the volume has | A commit would need a second account of changes, since the last commit. |
| A low bound on a volume's dirty pages at all times | It shortens the flush by slowing every burst to the block server's speed. |
| Turns for small cuts at the compressors, the stage or the follower's link | No small actor's capture or spool took over 0.4 s in the minute before either death. They waited only for the store, and in the first run for the follower's disk. |
