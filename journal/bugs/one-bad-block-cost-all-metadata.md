# One bad block cost a node all its metadata, and no scrub looked there

Found by a model as tester, on three real store nodes.

**How it showed.** One bit turned on each node, each in another small object. On reading them every node set its database aside, and the store was gone, though every block had two good copies. A scrub said "0 damaged" for such bits, so they could also gather over time.

**Cause.** Pebble's report of a bad block was treated like an old disk. The scrub read only blobs and shards.

**Fix.** Package `mend`. The next run copies what it can read into a new database. A group's state depends only on its log, so a damaged one is fetched from any member whose state is at or past the start of this node's log; if the log is damaged too, past the last entry that cannot be read.
Nodes answer that from their databases, also while they are mending. Identity, votes and stamp stay, so Raft sees only a restart. The old database is deleted once the new one is complete.
A node that cannot finish waits, and sets its metadata aside only when another has been ready for 10 s. The scrub now verifies every table, past Pebble's cache.

| Option | Why not (reasoned only) |
|---|---|
| Only fail the read, and rejoin once the groups have two sound holders | With damage on all three, that never happens. |
| Drop the damaged replica, and let its leader send a snapshot | Raft does not let a follower lose what it has acknowledged, so each would need a new seat. |
| Excise the range in place | Pebble reads the blocks at the range's ends for that, and keeps the bad file. |

At first a damaged log was dropped whole, which needed a state as of its end. One run in ten of a test showed two nodes waiting for a sound third that lacked only their last election's entry.

**Cost.** A mending node is away for as long as the copy takes, and needs room for it. A scrub that finds damaged metadata leaves the blobs to the next.

**Left.** Damage to the few blocks with a node's own records, or to Pebble's manifest or logs, still sets all aside at once. If one group is damaged on all three nodes and no two have stopped at the same entry, all three wait with their files intact, and serve nothing.

**Attempt to break it,** by a model as tester. A state was at first fetched whole or not at all. So with three bad bits in one group, one scrub stopped every node. States as of the same entry are now joined key by key (`TestBadBitsInOneGroupOnEveryNodeLoseNothing`).
A full node without room for the copy set its metadata aside, and then had none to rejoin. It now deletes it, once others have read each of its groups whole (`TestANodeWithoutRoomToMendMakesRoomToRejoin`).

**Tests.** `TestABadBitInEachNodesMetadataLosesNothing`, `TestMetadataThatNoNodeCanMendStaysInPlace` and `TestAScrubFindsAndMendsASmallObject`.
