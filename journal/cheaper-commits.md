# A commit in one call

## The problem

At a cadence under a second the fleet makes about 80,000 commits a second. Each was a put of its pack, a swap of its head and later a delete: three requests, three Raft entries
in three groups, and on each of three disks a file, a rename and two syncs. [Batching the record](batched-commits.md) had been tried and dropped. This time only the transport is batched.

## One entry for pack, swap and deletions

| Option | Verdict |
|---|---|
| Route keys by the actor's ID | Reasoned only. Every stored object would move, and old nodes would look in the wrong group. |
| Two entries in two groups, in one request | Reasoned only. It saves the cheapest part. |
| The writer skips serial numbers until the pack's key hashes to its head's group | Built. It costs a few dozen hashes, and no reader or old node can tell. Only a cut's first pack is placed so, and a large actor still spreads over the store. |
| The pack's bytes inside the Raft entry | Reasoned only. One sync in place of two, but the log is in Pebble, which would write them again at each flush, and repair, audit and scrub would need a second form. |

A refused swap stores no pack, and a swap whose tag is already in place succeeds. So a client may send one commit through two nodes, which is how it gets round one that has just died.
That wait, not the election, was most of the 1.5 s for which writes used to stall.

The price is in failure. An upload could be given up, but a swap that may have reached the store cannot. So a routine checkpoint that meets a hung store now waits where it used to fail.
It fails only when every attempt is known to have gone nowhere, as on a full or dead store. A move's last cut is never sent this way, since its actor is stopped.

## How much history a head lists

The interface promises a minute, which is 100 entries and 18 KB of JSON at the default cadence. Moving the list into the manifest would have changed the format and every reader of it.
Sending only the difference would have left the store writing the whole to its state. The client compresses the head instead, and the store keeps it so and expands it for a `GET`.

## Segments

Small blobs of all groups are appended to one file, and a batch shares a sync. The index is in memory and deletions are not logged: the audit already removes orphans, and a restart only gives it more.
An index in Pebble would have been lost with the metadata, when blobs are what a rejoining node keeps. Each header begins with a random salt from the file's name, so a scan can pass a torn record
and no actor's bytes can pose as one. Blobs of 1 MiB and more stay files, which need no copying out.

## Figures

Three VMs of 4 cores, and `fleet load` on a fourth: real writers, with collection. Cores are those of the three store processes. One run each; the VMs' speed varies by a tenth between runs.

| Build, 64 KiB a commit | Commits a second | For each core |
|---|---|---|
| MinIO 2025-01-20, plain HTTP | 660 | 141 |
| 5cecbc3's store | 1,357 | 312 |
| One call, segments, and many TLS records for each write | 2,239 | 720 |
| And at most one sync each 3 ms | 2,321 | 800 |
| And 4 ms for the log, 8 for blobs, 2 for Raft's messages | 2,359 | 735 |
| And pages dropped from the cache at each sync | 2,678 | 963 |
| 3, 5 and 1 ms, and pages dropped when a segment is sealed | 2,447 | 832 |

- Pacing the syncs saved 5% at 1,700 commits a second and raised p99 from 60 to 106 ms. We left it out.
- Finding fresh pages for the cache took 15% of a node. Dropping them at each sync is best for the store, but a failover then reads its newest packs from the disk, also on a quiet store. We drop them at the seal.
- What is left is flat: a fifth for the disk, a fifth for TLS and sockets, an eighth for applying entries, and a sixth for Go's scheduler.

## Large packs

With 4 MiB a commit, 5cecbc3's store took 124 MB/s for each core, this one 133 and MinIO 142, without TLS and writing half as much. We had expected copies and hashing to matter, but they are
under a tenth. The kernel has six tenths, and AES a seventh. The old figure of 28 MB/s had counted every core of the VMs, busy or not, with their tunnels.
Direct I/O would save perhaps a fifth, and make every restore read from the disk; we did not build it.

## What went wrong

The first emulated fleet collapsed after a stall of the disk. Every waiting commit opened a connection, every lost race and every 503 closed some, and the handshakes then took a quarter of the workers' time and kept
everything slow. Now a batch outlives its callers, batches gather longer while others are unanswered, the wait before a second try follows the usual time, and compaction's reads never race.
