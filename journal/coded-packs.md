# Coding packs on the worker

A large put went to one node, which passed it to two others, and each wrote a file. That cost the store 8 to 16 core-seconds a GB (s/GB), and three bytes of
disk for each. [An earlier trial](copies-and-coding.md) coded on a store node and gained nothing. A prototype that coded on the worker, without metadata, took 3.0 s/GB.
The targets were 3.5 s/GB coded and 4.5 with copies for packs of 4 MiB, 5 for 1 MiB, and 1.8 bytes on disk. [The manual](../docs/store.md#coded-packs) says what was built.

## Where the places of shards are recorded

| Option | For | Against |
|---|---|---|
| Segments that span a set of nodes, with epochs and a Raft entry to seal each | Little metadata; a bounded list of sets | A slow node's shard has no place on a spare. Packs die unevenly, so segments need compaction across nodes, which rewrites catalog entries in many groups. A second kind of fence beside tickets. |
| **A record for each stripe in its object's group; segments are each node's own affair** | Spares, repair and balance are all "change one holder". Tickets and fences stay the only rule for deleting. | 10 to 13 more keys a pack. Sets need [a bound of their own](copysets.md). |

Only the second was built. These choices followed from it.

- **A shard that moves gets a new ticket.** With the same ticket, a late order to delete a surplus shard could hit one that had since been moved back. Now "not listed for me, and void" is final, as for copies.
- **Holders are named, not identified by disk.** An old disk rejoins under a new ID and keeps its blobs. By name it needs no Raft entry for each stripe, and reads find its shards meanwhile. Receipts do name the disk.
- **Holders audit themselves,** through an index by holder. The first plan had each leader ask every node for an inventory. Then a node cannot tell whether it is `ready`.
- **Any node commits.** If only the planner could, its freezing would cost a new upload. So a commit can come twice, even after a deletion. Giving both the planner's command ticket
  would hold back `Oldest` for a minute after each dead writer, and every command would rewrite a growing session. Instead a session lists the few blobs that were dropped before their fence passed them.
- **Parity is checked at the commit, not by scrubs.** A CRC does not commute with multiplication in GF(256), but the XOR of a shard's 64-bit words does. Each receipt has that fold, and the committing node checks
  that the folds are a codeword. It reads nothing, and refuses a worker's flipped bit before it is acknowledged. It misses errors that cancel in pairs; a rebuilt shard is also held to its recorded CRC.
- **Three copies stay on the group's nodes,** so their repair, recovery and room are unchanged. Only the way there is new.
- **Shards are filed under the group that their key would have after all possible splits.** A holder that asks a group which has just split would see half its shards unlisted and void.
  So it deletes only after reading the committed roster, and finding that no split was under way.

## How a node writes

Processor time of the writing process on ext4, with a sync for each write and the deletion, in s/GB. One run each, on a busy machine.

| | 208 KiB | 820 KiB | 4 MiB |
|---|---|---|---|
| A file for each, renamed, with a sync of the directory | 6.4 | 1.7 | 3.3 |
| The same with `O_DIRECT` | 6.9 | 1.8 | 0.58 |
| Segments through the page cache | 1.1 | 0.73 | 0.69 |
| New preallocated segments, `O_DIRECT` | 0.57 to 0.83 | 0.26 to 0.30 | 0.14 to 0.18 |
| The same, with a hole punched for each | 0.83 | 0.41 | 0.16 |
| Reused segments, `O_DIRECT` | 0.55 | 0.25 | 0.16 |

I had expected to keep a file for each shard, as the simplest; it would have cost more than the whole target. Reuse gains nothing that shows, and would bring stale records back after a crash, so
**no segment is ever reused**. Holes cost about 0.1 ms each and make compaction needless. The store does not preallocate either, since that room would be missing from a small disk's count; that was not measured apart.
A segment takes one write at a time. On a network disk with milliseconds of latency that may bound a node; it was not tried.

## Results

A quiet machine with 32 cores: the nodes shared eight and one disk, and the client had twelve. Each put is later deleted by a request of its own, which is counted.
Medians and ranges of three runs of 2.5 s, 235eed42 against 624f8aae, with 24 callers for 4 MiB and 64 for 1 MiB.

| On ext4 | Store before, s/GB | Store now | Target | Worker before | Worker now | MB/s before | Now |
|---|---|---|---|---|---|---|---|
| 3 nodes, 4 MiB | 7.9 (7.4 to 16.8) | 5.0 (4.9 to 5.5) | 4.5 | 1.5 | 3.6 | 565 | 574 |
| 3 nodes, 1 MiB | 13.5 (12.9 to 14.1) | 8.3 (7.8 to 8.6) | 5 | 2.1 | 4.7 | 448 | 389 |
| 9 nodes, 4 MiB | 9.5 (8.7 to 10.7) | 5.4 (5.1 to 6.0) | 3.5 | 1.4 | 3.2 | 607 | 763 |
| 9 nodes, 1 MiB | 16.1 (15.6 to 16.2) | 11.4 (10.0 to 11.5) | 5 | 2.2 | 5.0 | 405 | 549 |
| 9 nodes, read 4 MiB from memory | 1.4 | 1.8 | | 0.9 | 1.4 | 5,600 | 4,400 |

On tmpfs, nine nodes went from 6.8 to 5.1 s/GB for 4 MiB and from 10.7 to 7.8 for 1 MiB; three nodes from 6.4 to 6.2 and from 10.0 to 8.2.
So with copies most of the gain is from segments and `O_DIRECT`, and little from sparing the forwarding. The disks were sent 1.8 bytes for each with 5+4.
MinIO (2025-01-20, six nodes, 4+2) took 11.4 and 23.6 s/GB, on four cores of the busy machine, where this store took 5.8 and 10.1 coded, and 3.9 for copies of 4 MiB.

**The targets for processor time are missed.** The two sizes put the cost at about 3.4 s/GB and 8 ms a pack. A profile of 1 MiB on twelve nodes gives a quarter to Go's scheduler and its monitor thread,
which wake for each message; a quarter to Raft and its transport; a sixth to HTTP and signatures; an eighth to the disk; and an eighth to the bytes themselves.
A put and a deletion of 4 KiB, which have no shards at all, cost 5 ms at 245 a second. The prototype's estimate of 1.2 ms for two entries holds only when they are batched, and at
100 to 600 packs a second over 24 groups none is. A fleet's node takes ten times the bytes of these, so it should wake less for each; that is a guess.

Not tried: a lasting stream for shards in place of HTTP, which by the profile saves a tenth; and sending the commits of several packs as one entry, which is where the rest is.

## What it costs elsewhere

Four cores of a busy machine, one run each.

| | 235eed42 | Now |
|---|---|---|
| Longest put of 2 MiB while one of 12 nodes is frozen, of 76 | 2,021 ms | 118 ms |
| The same with three nodes | | 329 ms |
| A range of 64 KiB from 12 nodes, median and p99 | 0.4 and 1.2 ms | 0.6 and 1.5 ms |
| Whole packs with a zone down | 1,630 MB/s | 470 MB/s at first; 1,310 since a read decodes once |

- **A frozen leader** still costs the commits in its groups an election of 0.32 to 0.6 s, so the longest checkpoint can pass 0.3 s. Small packs are now put through a second node after 250 ms.
- **The worker's link** carries 1.8 or 3 times the bytes. For copies that would cut a 1 Gbit/s worker to 40 MB/s, so a client whose uploads stay under 300 MB/s goes back to plain puts.
  Comparing the two ways' latencies would not work: three flows get three shares of a full link. The rule was tested with a made-up clock, not on a narrow link. A slow store triggers it too.
- **First reads come from the disk:** 1.0 to 1.2 GB/s here, for one disk under ten nodes.

## Repair

At first a rebuild rested only while its node took shards. With ten nodes on four cores, removing a dead one (1.7 GB of packs) took 2.1 to 2.3 s, and swaps went from 5 ms at p99 to 144 to 163.
Resting always, and longer when the node's goroutines lag, gives 2.9 to 3.0 s and 30 to 56 ms. A fixed rate was rejected: the fleet needs gigabytes a second from each node, which would swamp a small store.

Balancing first went by the bytes in use. Its test, whose file system has no holes, then failed once: shards that had moved still counted, on every node that had given any.
Nodes now tell each other what is dead.

By arithmetic, a fleet's node with 4.9 TB of 7+5 shards needs 34 TB of reads. Only the 63 to 127 other nodes of its zone can take the shards, so with whole links of 25 Gbit/s that is 1.5 to 3 minutes, and **twice that with the rests**.

## What was checked

- With the sync of shards, the list of dropped blobs, the check of folds and the use of spares all taken out, the four tests that are meant for them failed.
- The checker ran on twelve store nodes through a wiped zone with flipped bits in another, a worker's death in a commit, an old disk and a restart of all: 22 faults, and no promise broken. Its bounds on pauses were off.
  An earlier run on nine, overloaded and stopped by a time limit, lost nothing either. It broke the bound on pauses, and two promises through an error in saving sockets.
- Nine nodes of 235eed42 were upgraded one at a time under puts and reads. None failed, the longest put took 0.72 s, and shards appeared without a restart of the client.
- The power cuts are those of an in-memory file system, which has neither `O_DIRECT` nor holes. Those two have been through kills on ext4, and no real power cut.

A recovery from a survivor that was far behind can now lose more than it did. Copies that it had not heard were deleted stayed on its own disk; shards are deleted by their holders.

## Sets were not bounded at first

With 72 million stripes of 7+5 on 384 nodes, six disks that die within one repair lose some pack with a chance near 72M × C(12,6) / C(384,6) = 1.5%.
That was accepted for the sake of repair. It left out the stripes of 5+4, which make it ten times as much, so [copysets](copysets.md) followed.

## A frozen MinIO node

When one of six MinIO nodes froze, no actor was saved. The client is not at fault. Puts by `curl` to two healthy nodes, begun 0, 8, 16 and 24 s into a freeze of 40 s, took 40, 32, 15 and 15 s;
those begun at 32 s took 0.05. That was the release of 2025-01-20.

## Attempt to break it, by a model that had not written it

All six faults below were found by reading. The first four then failed a test on a running store, before their fix.

| What broke | Fix | Test |
|---|---|---|
| **A recovery deleted packs that could be read.** It counted a shard with one bad block as gone, so five such shards lost their stripe while their repair was held up. | With enough shards present but too few good, it reads the stripe, and deletes it only if a block fails. | `TestARecoveryDropsDamagedStripesOnlyIfSomeBlockIsLost` |
| **A recovery could not end during a split.** It asked groups that were not founded yet for their stripes. Their parents were closed, and a closed group does not split. | It skips them, as their parents have the stripes. | `TestACodedStoreIsRecoveredInMidSplit` |
| **Removing a dead one of nine nodes closed a store that was 57% full,** as every stripe became three copies. | Stripes become copies for a removal only if all would fit in 80%. | `TestReplacingOneOfNineNodesDoesNotFillTheStore` |
| **Three small disks among nine closed a store that was 19% full.** Each stripe needed them, and they shared a group. | It takes the code, or copies, with which the disks' sizes hold most. | `TestSmallFoundersDoNotCloseAStoreThatHasGrownLargeDisks` |
| A group that a recovery takes back to before its split has stale records of its child's stripes. Dropping one as lost would delete the shards that the child still uses. This was not provoked. | A group orders deletions only for its own keys. | `TestAGroupDeletesNoShardOfItsChild`, of the rule alone |
| Holders were drawn freely. | [Copysets](copysets.md) | |

For the removal, stopping once the holders are 70% full was the simpler rule. But copies never become shards again, so a store would lose that room for nothing. The sum that is used does not change as stripes are converted.
It goes by gossip: a test store that filled in one second converted one group's stripes on old news, so the test restarts its nodes first.

What held:

- Five runs of ten random faults, on stores that grew from 12 nodes by nine and split their groups, under puts and deletions. Plans lived 0.3 s and audits came as often, so that collection raced with writers.
  The faults were power cuts of all nodes or of a zone, a wiped zone and another node's shards, old disks, and removals, also while a zone was down. At the end all 781 acknowledged objects were read right without a zone and one more node's shards.
- Five power cuts of segments on ext4, with `O_DIRECT` and holes: the writer was killed, and its loop device's file copied and mounted. All 220 acknowledged shards were whole. That drops the page cache, but no drive's cache.
- The checker, on 18 store nodes with these fixes: a wiped zone and flipped bits, two lost disks with a recovery, and an old disk. It made 21 faults and broke no promise. Its bounds on pauses were off.
- By reading: plans, receipts and locations are bound to their key, and a plan names only new tickets. So a worker's key reaches no shard that another has written.

What stays:

- Four puts of 4 MiB through a client throttled to 12 MB/s took 2.7 s coded, and 1.5 s as plain puts. At 2.5 MB/s they took 22 s and 6.8, as each first attempt timed out. All succeeded.
  Falling back to plain puts, as for copies, would cost such a store 1.7 times the room, and a slow store would trigger it just when it can least afford that.

## A shard that misses its commit

A stripe is committed with all shards but one. If that one then arrived, nothing held it to the others, and a plain `GET` returned whatever the writer had sent.

| Option | Outcome |
|---|---|
| Scrubs read whole stripes | On paper: up to a day late, for five to seven times the scrub's bytes over the network |
| The holder checks the late shard's fold at its next audit | On paper: reads can come first |
| **The commit names the shard by a ticket that no client can write** | Built. The holder rebuilds it, and the late bytes are an orphan. |

A writer calls off its stragglers anyway, so few more shards are rebuilt. Each shard's record now also has its fold, which the others' imply, at 9 bytes each. So that rebuild is checked, though no CRC is known for it.

## Shards that moved behind a survivor's back

A moved shard has a new ticket, which says nothing of its stripe. With one node of a group down, six of nine holders were replaced; the group's two other disks were then wiped.
The recovery deleted that group's packs, though seven shards of each were on disks.

| Option | Outcome |
|---|---|
| Keep the old shard until all of the group's replicas have applied the move | On paper: no help when its holder is dead or removed, which is why most shards move |
| Write the stripe's ID into each shard's record on disk | On paper: a second record header, and 24 more bytes of memory a shard, for a rare event |
| **Find shards by their bytes** | Built. Each node reads its unlisted shards of the wanted bins and sizes, and tells their CRCs and folds. |

A closed group calls no ticket void, or the audits would delete those shards before the search. A node may by now hold another shard of the same stripe, so holders are assigned by a matching.
A move or an upload that fails no longer deletes a shard that the search has meanwhile put to use; that race was found by reading.
A pack that the lost disks had deleted, or turned into copies on themselves, stays lost, like any write that only they had.

## A narrow link

Plain puts would cost the store room for good, so a worker can instead send the pack whole to its planner, which codes it and returns the receipts.
A slow store looks like a narrow link, and would get more work just when it can least afford that. A fixed rate cannot tell them apart, and nor can the time of one pack, as packs shrink with the window.
So a client below 100 MB/s tries it for eight packs and a second, and keeps to it only if that is 1.3 times as fast. Through a client throttled to 12 MB/s, four puts of 2 MiB took 1.30 s, and from the ninth pack on 0.73 to 0.79. Their own bytes need 0.70.

## Figures of version 5

These were measured with the codes of version 5. Core-seconds for a GB of packs, each put and later deleted, as the median of three runs. The nodes shared eight cores and one ext4 disk of a quiet machine with 32 cores. **Bold** marks a missed target.

| | Store | Target | Worker | Store, with plain puts (235eed42) |
|---|---|---|---|---|
| Nine nodes, 4 MiB | **5.4** | 3.5 | 2.9 | 9.5 |
| Nine nodes, 1 MiB | **10.7** | 5 | 4.3 | 16.1 |
| Three nodes, 4 MiB | **4.8** | 4.5 | 3.4 | 7.9 |
| Three nodes, 1 MiB | **7.8** | 5 | 4.5 | 13.5 |
| Nine nodes, reading 4 MiB from memory | 1.8 | | 1.4 | 1.4 |

On four cores of a busy machine, the longest checkpoint while a node froze took 0.16 s among twelve and 0.21 s among three, and whole packs were read at 1.3 GB/s with a zone down.
A dead one of twelve nodes on tmpfs, with 225 MB each, was repaired in 2.3 and 2.4 s, while commits went from under 8 ms at p99 to **74 and 113**.
On VMs of two cores, 12 nodes took 716 to 866 MB/s of 4 MiB packs in three runs, and 48 took 2,859 to 3,208, or 89% of linear by the medians. They repaired a node with 2.9 GB in 27 and 13 s. [The journal](many-machines.md#again-with-larger-clients) has the method.
On a narrow link, the first eight coded packs took 1.8 times as long as plain puts, and 3.3 times at 20 Mbit/s.
Where repair filled links of 20 Mbit/s, commits rose from under 10 ms at p99 to about 300 ([method](bugs/redundancy-returns-slowly.md)).
