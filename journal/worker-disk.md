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
