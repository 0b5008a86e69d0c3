# Sharing a worker's disk

## Problem

Volumes are sparse, and 75 actors are promised 1.2 TiB. On a worker with 512 MiB, one actor wrote 768 MiB within its `--disk`. Whichever block server met `ENOSPC` ended,
so its neighbour was rolled back seven times in 45 s, and no status said why.

## Options

| Option | Verdict |
|---|---|
| Reserve each `--disk` in full | Only reasoned about: the default is 16 GiB, and most actors use a fraction. |
| Fail the write in the block server | Only reasoned about: ext4 has long acknowledged it, so data is lost and the file system is damaged. |
| Stall the write | Only reasoned about: a cut needs a flush, so the actor could be neither saved nor moved. |
| Use the disk as a cache of committed blocks | Not built. It removes the limit, but the base would have to follow every commit. |
| **Withhold free space inside the volume** | Chosen. |

ext4's `reserved_clusters` takes free blocks from every user, at once and with nothing written. So the actor gets an ordinary `ENOSPC` from `write`, and can still be saved and moved.

The worker counts what each volume holds, and what it owes in dirty and unfetched blocks. The largest must leave a quarter of the room, at most 16 GiB, and the smallest a quarter of that.
Caches stop at four times a floor of 256 MiB, and the spill at the floor. Rewriting blocks while a cut is open takes no free space in the volume, so a
block server that kept growing near the floor ended itself, which [is fixed](bugs/a-tight-worker-disk-rolls-actors-back.md).

The neighbour then counted to 355 in 45 s and lost nothing.

## Wrong guesses

- The status never showed at first. ext4 also keeps 0.5% for the host's root, so writes failed while the worker thought that 5 MiB were left.
- Withholding at all times made `df` show less than `--disk` on a host with 29 GiB free. It now starts only when the actors could fill the disk before the next look.
- One `fallocate` can owe far more than the disk has, and would stop every neighbour. A volume that is local now owes at most its actor's memory limit.
- Commands' output was not counted. 250 of them filled a worker of 4 GiB, and the neighbours were left without room. Each beyond the fourth now reserves its 22 MiB, or is refused.

## One account

With 1 GiB of files for each hot actor, a local cluster's one disk filled, and up to 40 of 75 actors failed their checks, idle ones among them. Most had met `ENOSPC`.
Four formulas shared the disk: a quarter of the free room for suspended actors' copies, a third of the spare room for followed ones, 80% for mirrors, and a floor for spools.
Volumes were sized from what was free, so a burst of writes was refused room that copies held. No worker knew of another on its disk, and the store kept history until its own share was 75%.

Package `capacity` now sizes volumes as if no copy were there. Each copy has a claim and a kind, is admitted up to 80% of the spare room, and is given up beyond 90%, earliest kind first.
The quarter that the largest volume must leave covers the time that this takes. Nodes on one disk publish their accounts in `shared-disk`. A store node there counts as short of room once a worker has less to spare than three times what the node holds.

`TestOneBurstOfWritesGetsTheRoomOfCopies` at first gave the writer 75 MiB of 256, where 185 were expected. The test was wrong: each worker's copy of its own program took 79 MiB of that disk.

### Attempt to break it, by a model that had not written it

A whole local cluster ran on a tmpfs of 3 GiB, with one actor that rewrote 10 MB a second, two that appended to logs, a suspended one and a large writer. The first three checked their files' sums and lengths throughout. Each row is one run.

| Trial | Result |
|---|---|
| The writer adds about 75 MB a second that compress well, and then the other worker dies | It alone was refused, after 747 MiB, and by then no copy was left. Version 6 refused it after 739 MiB, so a writer as slow as that gains nothing. After the failover version 6 had a full store, and this code had not. |
| The writer adds 480 MiB of random bytes, so that the store fills the disk | No actor's write failed. The store refused the checkpoints of the two large actors, and saved the small ones. |
| Another program takes every free byte for 12 s, from the moment at which a dead worker's lease ends | Both of its actors were restored, no sum or length was wrong, and saving went on once there was room. |

**The store's garbage went too late,** while it counted as short only once less than one replica was spare, as in those rows. In the first trial the three nodes held 630 MiB of history and dead bytes when the writer was refused, and had freed them within 10 s.
In the second, the busy actor's follower lost its copy up to 4 s before as much came free. That warning was about 3 s here, and collection takes longer.
With three replicas as the warning, the first writer got 1,201 MiB, and 10 s later the store had freed only 18 more. In the second trial the follower's copy was still there at 240 MiB, where it had gone by 180.
The price is that a local cluster gives up unnamed history once its store has half of its room, and not three quarters. No write waits for collection, so a writer that outruns the warning is still refused (`TestAStoreMakesRoomForTheWorkersOnItsDisk` has the threshold).

**A dead worker's copies stay** on a shared disk until it starts again.

**Not reproduced:** `ENOSPC` in idle actors, and the two `EFAULT`s and one wrong length of a log that came with it. A read into a shared mapping of a file gives `EFAULT` on a full disk, and a short write would explain the length, but neither was confirmed.
