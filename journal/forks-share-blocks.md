# Forks share their parent's blocks

## Problem

Each fork loaded all of its parent's files into its own block file, even if it read none. Ten idle copies of a template with 0.8 GB took 11 GiB of their worker's disk.

## Options

| Option | Verdict |
|---|---|
| Reflinks from one decoded block file | Only reasoned about. Ext4 and tmpfs have none. |
| Treat the parent's blocks as an image's, so that the volume counts as loaded | Only reasoned about. A worker of the last release would then answer for them with zeros, and nothing would keep the generation. |
| Never load, and read from the store | A fork would stand still in each outage of the store. |
| **Leave the volume loading for good, from one copy that the worker keeps** | Built. |

The copy is kept as an image's is: compressed, fetched whole, and dropped ten minutes after its last user. Unlike an image's it [gives way on a full disk](bugs/forks-copies-filled-the-disk.md). Since the volume is still fetching, its first generation stays in the store with no new rule.
A fork that has read half of the blocks loads the rest and lets go of both. So does one whose blocks the store has lost, since it must save them again.

## Result

Four idle copies of a template with 100 MiB of random bytes took 112 MiB of their worker's disk, against over 400.

**A mistake:** the first version fetched the volume's pages and not their patches. With the store down, a read then waited, in one run of five of `TestForksShareTheirParentsFilesOnAWorker`.

## Second reading, by a model that had not written it

Six forks went through their parent's removal, partial writes, a fork of their own, a restart, a killed worker, collection, first reads with the store paused, a move and a failover. No byte was wrong.

A later reading, by another model, deleted the parent's packs under a sharing fork and announced a recovery: with and without the fork's own packs, and with and without a restart of its worker.
In all four the fork saved everything again from the worker's copy, and had the right bytes after that worker's disk was wiped. One is now `TestAForkSavesTheSharedFilesThatTheStoreHasLost`.
Emptying or zeroing the copy's files, as a power loss might, changed no byte either. The first requested checkpoint failed in three of the four, [which is fixed](bugs/a-forks-checkpoint-did-not-wait-for-its-blocks.md). Wiping two of three store nodes did not reach this path: the survivor had every pack.

## What is left

- A loss in the store before the worker's copy is whole was not tried.
- Only a fork's first instance shares. After a move, a suspension or a failover it loads everything, as its own blocks are then mixed with its parent's.
- Forks of a running parent each have a generation of their own, and share nothing. A copy for each parent would mend that, and keep dead packs until its last user goes.
- The worker still sets aside disk for all of a fork's files, since it may come to load them. So no more forks fit than before; only their neighbours' caches gain.
- Forks share neither memory nor page cache. That was not tried.
