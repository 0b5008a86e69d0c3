package store

// These notes list the store's promises with their tests, and the rare cases that docs/store.md leaves out.
//
// # Promises, and their tests
//
//   - Each key is linearizable, whichever node is asked: TestLinearizableUnderFaults.
//   - An acknowledged write is synced on two nodes at least, and survives a power cut of all:
//     TestAcknowledgedWritesSurvivePowerLoss.
//   - A request takes effect once at most. A 412 means that it wrote nothing: TestRepeatedProposalIsNotRefusedByItself.
//   - A node that is cut off refuses; it never gives an old answer: TestMinorityNeitherWritesNorReads.
//   - A read returns verified bytes or fails. One good copy of each block is enough: TestScrubMendsThreeDamagedCopies.
//   - A node with an empty, old or damaged disk does not vote until it has caught up: TestWipedNodeDoesNotElectOneThatIsBehind,
//     TestOldDiskRejoinsAsNew, TestASnapshotOfAWholeMachineLosesNothing.
//   - With three zones or more, it serves while one is down, unless a machine in another reboots meanwhile:
//     TestAWholeZoneDownKeepsServing.
//   - Nodes join and leave, and groups split, under load: TestAStoreGrowsFromThreeNodesToThirtyAndShrinksUnderLoad,
//     TestGroupsSplitThroughFaults.
//   - Dead or returning nodes fill no zone: TestDeadNodesDoNotFillTheirZone,
//     TestTheFirstNodeThatReturnsToAZoneTakesOnlyItsShare.
//   - Bad bits, full disks and old disks lose nothing, also after a recovery: TestRandomMishapsOfDisksLoseNothing; -mishaps N
//     runs more seeds.
//   - It serves while one disk is full or hangs: TestALeaderWhoseDiskIsStuckGivesWayAndComesBack.
//   - A start on an empty directory costs no disk a place that a group needs: TestDisksThatAGroupNeedsKeepTheirPlace.
//   - A stripe can be read without one zone and two more disks: TestStripesOutliveAZoneAndTwoMoreDisks.
//   - An acknowledged stripe lacks one shard at most, so it survives the loss of any zone and a power cut of all:
//     TestDirectUploadsSurvivePowerLoss.
//   - Each block of a stripe needs only as many good shards as it has data shards:
//     TestScrubMendsAStripeWhoseShardsAreAllDamaged.
//   - A node is ready only once it has its shards, and has left only once no stripe needs it:
//     TestAnOldDiskRebuildsItsShardsAndDropsTheDeleted, TestAStoreGrowsIntoCodingAndShrinksOutOfItUnderLoad.
//   - A worker's upload takes effect once, and never after its shards were collected: TestADirectUploadTakesEffectOnce,
//     TestAWriterThatDiesInMidStripeLeavesNothing.
//   - A commit refuses wrong parity, and a pack for another worker's actor. A shard that it could not check is rebuilt, and
//     never read: TestABadDirectUploadIsRefusedAndDeleted, TestAShardThatMissesItsCommitIsNeverUsed.
//   - A recovery finds shards that have moved since its survivor last heard:
//     TestARecoveryFindsTheShardsThatMovedBehindItsSurvivorsBack.
//
// # S3
//
// There is one access key, and one that is made from it for each worker and controller.
//
//   - Stale reads: With Cache-Control: max-stale, one replica answers if it has the object, also without a majority. It may
//     have been replaced or deleted. Workers read pages so.
//   - Listing: Versions 1 and 2, with prefix and delimiter. A page with a character that XML cannot carry gets 400 without
//     encoding-type=url.
//   - Bodies: Unsigned, signed or aws-chunked. MD5, CRC32, CRC32C, CRC64NVME, SHA-1 and SHA-256 are verified, but not kept.
//   - Key: 1,024 bytes of UTF-8 without NUL. More gets 400.
//   - Uploads in a node's memory: 512 MiB, and as much of commits. More gets 503 SlowDown, for a put after 1 s.
//   - Idle connections of clients: A quarter of the node's open files. Beyond that the longest idle is closed.
//   - Wait for a quorum: 10 s; none once most of a group has been silent for 2 s. The answer is then 503.
//
// # Groups and blobs
//
// A key hashes to one of 24 or more Raft groups, and each group is on three nodes. An object of up to 16 KiB, or 1 MiB if it is
// put with If-Match, lives in its group's metadata. A larger one is cut into blobs of up to 16 MiB, with a CRC32C for each 16
// KiB. The node that takes the request sends each blob to the group's nodes, waits for their syncs, and then commits the
// metadata. It goes on with two copies if the third node is silent or slow.
//
// Blobs under 1 MiB share files, called segments. So a deleted small object's bytes can stay on the disk for as long as most of
// its segment is needed. A node keeps about 150 bytes in memory for each such blob.
//
// A group elects a new leader within 0.2 s if a client waits and its nodes are not behind. Otherwise it takes 0.32 to 0.6 s, or
// a few syncs if those take longer.
//
// Each node fetches a missing or damaged blob as soon as it notices one. It audits its blobs against the metadata at start and
// then every 30 s, or up to hourly for large groups. It scrubs, or verifies, every block a minute after start and then daily,
// at 32 MiB/s. stet node scrub does that at full speed.
//
// A node's directory holds its metadata in meta/, a Pebble database, and its blobs and shards in data/. The file mark shows
// whether the directory was copied.
//
// Nodes get groups in proportion to their room, within about a tenth. The groups double whenever a node would be in fewer than
// seven on average and all nodes answer: to 48 at 11 nodes, and to 96 at 21.
//
// In a split, each group hands half of its keys to a new one. Those keys wait for one election, and an upload to one of them
// that is under way gets 503. On fuller nodes the groups take turns, to need less room. No node leaves until all groups have
// split, and the nodes of a coded store are catching-up meanwhile. A split waits for a dead node until that is removed or its
// groups are rebuilt.
//
// # Commits and overload
//
// POST /BUCKET?commit is an addition to S3, which opens a stream of commits. Each has a swap of a head, a pack of under 1 MiB
// and some deletions, and becomes one Raft entry once the pack is synced. Each commit succeeds or fails alone. A refused swap
// stores no pack and deletes nothing, and a repeated one gets the first one's answer. On other S3 services a commit is two
// puts.
//
// All workers send their routine commits of up to 4 MiB together, every 80 ms by the wall clock, so that these share syncs.
// Actors with an interval under 1 s do not wait for that.
//
// A store that is too slow makes checkpoints older, and recovers by itself (TestOverloadCostsTimeAndThenEnds). Workers stretch
// their cadence as commits take longer. A node limits the commits, puts and listings that it works on at once. The rest wait,
// and then get 503 SlowDown. Reads, and swaps of heads and leases, do not wait. A group that hangs for over a second can slow
// its nodes' other commits. stet_store_request_seconds counts commits under the method commit, and refused ones under the code
// 503.
//
// # Coded packs
//
// A stripe takes equal room on each of its nodes. If small disks would so limit the store, it uses the row that holds most.
//
// Plain puts, and packs that travel with a commit, are kept as copies. Copies never become shards, and stripes of weaker codes
// outlive one disk less. Both go as their packs are rewritten.
//
// To write a pack, the worker gets a signed plan from any node, sends a shard to each node of the plan, and hands in their
// signed receipts. A node checks the parity by those, and commits the object. A slow node's shard goes to a spare. The worker
// makes plain puts if too few shards are stored, or if it has fewer than three endpoints. On a narrow link it makes plain puts
// too, or has a node code the pack. If it dies, its shards are deleted within about two minutes, or by the next audit in a
// large store.
//
// A small range is read from one node, and is computed from other shards if that node is slow. A plain GET reads a coded object
// too. Shards and a worker's copies are written past the page cache, so a pack's first read comes from the disk.
//
//   - A node is slower than the others: Packs are committed without its shard, and outlive one disk less until it has rebuilt
//     that. So in a saturated store some nodes are always catching-up.
//   - A node is silent for 10 minutes, or is removed: Its shards are rebuilt on up to about 30 nodes of its zone. The groups'
//     leaders are catching-up meanwhile.
//   - A zone is gone for 10 minutes: Its shards go to nodes of other zones that are under 70% full, and back when it returns.
//     stet status warns. A stripe that could then lose only one more disk becomes three copies, if there is room.
//   - A node is 6% fuller than the mean: It gives shards to emptier nodes, while all answer.
//
// Stripes with the fewest shards to spare go first, and the others' repair gives way to clients. Each stripe lies within one
// copyset of 15 nodes, so that few combinations of dead disks can lose one.
//
// # Changes and failures
//
//   - A new node starts with the founders as its peers: It joins, and takes its share of the groups. In a group that keeps a
//     dead node, it gets no vote until that is back or removed.
//   - A node starts under its old name with an empty disk: It replaces its former self once each of its groups has committed
//     without the old disk. Until then that disk can come back.
//   - A node's metadata is damaged: It is joining while it mends that from other nodes, which needs as much free space as meta/
//     takes. Without that room it has the others read all its groups, deletes meta/, and rejoins.
//   - A node has an old or replaced disk, or cannot mend its metadata: It rejoins as if empty, and keeps its blobs. It keeps
//     the old metadata in meta.old/ until it is ready.
//   - A call to a node's disk takes 2 s: The disk is stuck. The node shows as catching-up, leaves its groups to quicker nodes,
//     passes requests on, and returns by itself. If most disks of a group are stuck, none leaves.
//
// # Old disks and backups
//
// A node's machine is asked first to vouch for its disk. A node notes how far its disk has got in an anchor, a small file in
// stet-anchors/ beside its directory, or in /var/lib if only that is on another volume.
//
// Erase a disk that has left the store, since another machine may vouch for it until it reboots.
//
//   - After a reboot, or without its anchor, a node waits for all other members of its groups. One that serves is enough with
//     no-snapshots after a reboot, or in a new container on a volume that stayed mounted.
//   - After a mere crash it waits for one of the peers that were last in touch. So if nodes crashed over 2 s apart, the last
//     two must both return.
//   - stet node ls names whom a node waits for. It does not wait for a member whose groups have been rebuilt elsewhere.
//   - If that member's disk is lost, start it on an empty directory. After a reboot, or without an anchor, that is not enough,
//     since its volume may only be unmounted.
//   - If you know that no disk was put back from a snapshot, stet node recover --vouch ends every wait that follows a reboot or
//     the lack of an anchor. It changes no disk, and fences nobody. Vouching for a snapshot gives up what only the absent disks
//     have: delete its mark instead.
//   - A node refuses a backup that was copied over its later files.
//
// An original disk that comes back afterwards rejoins as if empty. To move directories to other volumes without a recovery,
// copy one node at a time.
//
//   - Founders that have lost their disks join any other member that is up.
//   - Workers and controllers name their store in each request, and take no answer from another. They keep the name in the file
//     store-id.
//   - If a member returns after a second store was founded, the younger store refuses all clients while the older one calls.
//     Start the younger one's nodes on their earlier disks, or empty. Clocks need not agree, but one that is set forward while
//     its node is down adds to the age.
//
// # A full store
//
// A node's room is what it holds plus its disk's free space, less a reserve of 256 MiB and a hundredth of its data. A group
// goes by the second emptiest of its nodes that answer, and the fullest group decides. So one full node refuses nobody: it
// lacks its new copies, and shows as catching-up. A few disks that are stuck or all but full do not count.
//
//   - With 75% of the room in use, all actors give up their unnamed history. The newest generation stays, as do named ones and
//     what a restore, fork or rollback needs.
//   - With all of it in use, the node takes no blob over 1 MiB. An upload fails unless two of its nodes have room.
//   - With a quarter of the reserve in use, the node refuses smaller blobs, at half it stops repairs, and at three quarters it
//     refuses a swap that grows the metadata by over 512 bytes. A head of over 1 MiB is refused from five eighths. Leases and
//     deletions go on.
//   - With the whole disk full, the node counts as stuck, and drops the blobs that the others have deleted. If its metadata is
//     over 64 MiB and three quarters dead, it gives that up, ends with an error, and rejoins at its next start.
//   - An actor grows if it stores more pages, or replaces pages that a label, a fork or its parent still keeps. One that does
//     not grow is never refused.
//   - Actors that grow at once may all be refused where one would have fitted, until a later attempt.
//   - The store can still be filled by the 4 MiB of very many actors, and for some seconds by one that rewrites more than is
//     free.
//   - Another maker's service with s3-size can be filled by what all workers add between two listings.
//   - Without s3-size, a growing actor tests for room there: it writes 8 to 64 MiB of filler, and deletes that before it
//     commits. A service that enforces its quota late can still be filled.
//
// # Zones
//
// A zone lacks room when its groups would take over half of its nodes' room and over 1.1 times their share, as when many nodes
// are dead. For some groups a node in another zone then holds the blobs, and an arbiter in the full zone keeps only the vote
// and the metadata. Those groups outlive any one zone, but not a zone and one more disk. stet status and stet node ls warn
// until the zone has room and they have moved back.
//
// # A lost object
//
// An object is lost when all its nodes answer and none has one of its blocks. The store notes that in the bucket and logs the
// key, and those nodes stay catching-up. It deletes nothing, and drops the note if a disk with the object comes back. Damage
// that no read or scrub has met is not known.
//
//   - A running actor: It saves those pages again. No checkpoint, move or suspension that begins after the note relies on the
//     object. A worker whose node has missed the note learns of it within 3 s.
//
// stet node recover deletes lost objects at once, treats their groups as damaged, and names each actor that needed one.
//
// # A recovery
//
// stet node recover refuses unless every member or its empty successor answers, so it never writes off a node that is only
// away. It acts as that cluster's admin, whatever STET_API_KEY says, and goes on after 40 s without controllers that have all
// restarted. The groups stay closed until it has finished. If it is interrupted, run it again.
//
// It rebuilds each stopped group from the survivor with the newest log. It then seals every lease and waits 5.5 s, so that no
// earlier deletion can still land. Last, it checks every kept generation, fences and names the actors in doubt, and opens the
// groups.
//
// If the store has lost one of these, the following holds.
//
//   - An update, publish or suspend: The leading controller stores it again before the actor next starts, unless the
//     controllers lose their data first. A template that has lost an update is no longer shared, as its older state may hold
//     what you had deleted.
//   - An actor's rm: The actor is named and listed again, as NAME-ID if its name is taken. It may run, so remove it again.
//   - A new token, or a revocation: Only tokens that the store has and the leading controller knows to be valid are kept. If no
//     controller can say, all are revoked and named.
//   - An object's bytes: The object is deleted and named.
//   - Pages or host files of a running actor: The actor saves them again. Its checkpoints fail if it cannot, because its image
//     or blocks that it had not fetched are lost.
//   - A pack of a move's or suspension's last commit: The call fails or begins anew, and the actor carries on. If the survivor
//     has that commit, it counts as made, and the newest generation is damaged.
//
// A running actor carries on, with its unsaved work, if its head agrees with it. It also does if the head is of its epoch and
// names a damaged generation, unless its worker has restarted since the loss. Any other actor with its head in those groups is
// fenced, and goes on from its newest surviving generation. Its epoch and generation rise by a million or more, so that no
// number is used twice. Keep recovered.json in STET_DIR, which has the highest numbers of earlier recoveries. Without it the
// new numbers pass one earlier recovery, and one more for each 12 days since.
//
//   - If all three disks of a group are lost, a recovery starts it empty, which damages most actors. It refuses while a split
//     or a meta.old/ may still have the keys, and says which node to start empty.
//
// # Other limits
//
//   - Groups never merge, and a listing asks all of them. Placement takes them to be of one size.
//   - With shards or direct copies, a worker sends 2 to 3 times the bytes that its bandwidth counts, and takes twice the
//     processor time for an upload. On a narrow link its first eight coded packs take 1.8 to 3.3 times as long as plain puts.
//
// On another maker's service, every upload carries Content-MD5, or a large one only CRC32C once the service has shown that it
// verifies that.
