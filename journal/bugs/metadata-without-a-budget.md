# A store's metadata outgrew its reserve, and never gave room back

Found by a model as tester, on real store nodes with small disks.

**How it showed.** After blobs had filled three disks, 100 MB of swaps that grew nothing took the last byte of each, and deletions got 503 for good. One full node beside eight small actors went the same way, and never returned.
A store that was filled with objects of 16 KB still refused puts after all were deleted.

**Cause.** Blobs leave the metadata 96 MiB at worst. Pebble kept five logs of 64 MiB and several flushes of that size, and each group kept 128 to 256 of Raft's entries, of up to 1 MiB each. A compaction that met a full disk waited, holding its partial output.
Nothing asked for a compaction after deletions. Conditional puts could also grow the metadata without limit.

**Fix.** Package `budget`. With under 1.5 GiB free, the writer of Raft's logs flushes after every 2 MiB and waits for the flush before, old logs are deleted and not reused, and the database is compacted in pieces once enough has died.
A compaction fails before it takes the last 12 MiB. A group keeps 512 KiB of applied entries on disk. Tables have 4 MiB and the base level 16, so that no compaction needs much room. A conditional put may not grow the metadata of swamped disks.
A node that has no room at all logs no deletion, so it asks its groups which of its blobs are dead.

| Option | Why not |
|---|---|
| Size the memtable from the disk at start, and derive the reserve from it | Reasoned only. It slows a small disk that is empty, and a disk that something else fills later has the wrong size. |
| Only compact | Tried in the test: Pebble's spare logs kept 32 MiB until four more flushes had happened. The compaction now begins with those. |

**Cost.** On a tight disk, swaps go no faster than flushes, and compaction may take half of one core. Elsewhere: one `statfs` for each 2 MiB of log, more and smaller tables, and after a leader's restart a follower that lacks large entries gets a snapshot sooner.

**Left.** A node that live metadata alone has filled, beside two larger ones, stays stuck until it is given room or started empty. If something else fills most disks of a group, no deletion goes through.

**Tests.** `TestANodeWithoutAnyRoomDropsDeletedBlobs`, `TestSwapsStayWithinTheReserveOfAFullDisk`, `TestDeletedSmallObjectsGiveTheirRoomBack` and `TestConditionalPutsCannotTakeTheLastRoom`.
