# store-10 and E11: under load a replaced node never catches up

**How it showed.** At 700 commits a second, with metadata that takes 20 s to send, the node had no vote after 150 s.

**Cause.** The leader kept 8,192 entries for a follower that awaited a snapshot. The snapshot was also one batch in memory, which Pebble limits to 4 GiB (E11).

**Fix.** The leader holds the log from a snapshot's index until the follower has caught up. It gives up when the held entries outgrow the snapshot by 256 MiB, which means that the link is slower than the log, or after a minute without progress.
A follower counts as current if it is within 128 entries of where the leader was a quarter of a second ago.
Snapshots travel in pieces of 1 MiB, are written to a table and ingested. A start makes up for a crash between that and the log's reset, and notices an ingestion that a damaged manifest has dropped.

**Cost.** The leader's memory for the held log. A new call, used only towards nodes that announce it; one of 3e6ac60 still gets and sends one piece. Two new keys in the metadata, which 3e6ac60 ignores.
It cannot start on a disk that crashed between the two steps until the new release has opened that once.

**Tests.** `TestOneSnapshotIsEnoughHoweverSlow` fails without the hold, and `TestACrashLeavesASnapshotWholeOrOut` without the repair at start. In the case the node is ready after 26 s at 705 commits a second.
No group of over 4 GiB was tried.
On a local cluster, a wiped node of each release became `ready` from nodes of the other, and 3e6ac60 opened a directory that had ingested snapshots.

**Attempt to break it.** A second look cut the power of a rejoining node 24 times, each at one of the 30 writes from the linking of a snapshot's table on. It always came back whole, and set nothing aside. Nothing was changed.
