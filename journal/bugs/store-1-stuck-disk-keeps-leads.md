# store-1: one full or hung disk stops a third of the groups

**How it showed.** Each group that the node led took 16 MiB of entries and then none, through any node. Actors went unsaved and did not fail over.

**Cause.** With asynchronous writes a leader sends heartbeats whatever its disk does, and Raft drops proposals once 16 MiB are unapplied on the leader.

**Fix.** Package `watchfs` times every call to the disk, and every wait for room, in ticks that the process lived to see. The longest travels with the pings. From 2 s a node benches its replica of each
group in which a majority waits under half as long: no ticks and no messages, so the others elect as for a dead node. Peers give it no lead, copy or question, leave it out of the store's fullness,
and after 10 minutes rebuild its groups elsewhere. It forwards its own clients' requests. Pings no longer wait for a roster to be saved.

**Not done, by reasoning.** Going wholly silent would turn a slow or full store into a dead one, and end reads when all disks are full. Raft's transfer of the lead needs the peers not to hand it back, which those of 3e6ac60 would.

**Cost.** One call of over 2 s on one node costs its groups an election, and it a catching up. One more field in pings, which 3e6ac60 ignores. A stuck node of 3e6ac60 still stops its groups.

**Tests.** `TestALeaderWhoseDiskIsStuckGivesWayAndComesBack` (full and hung) and `TestALongStuckNodeIsRebuiltElsewhere` fail with the threshold at an hour. `TestReadsGoOnWhileAllDisksAreFull` guards the other side.
Both cases pass.
The checker's new stories `store-disk-hangs` (a frozen ext4) and `store-stays-full`, a minute each with a worker's death halfway, kept every promise that they test in one run; the longest silence around a failover was 1.7 s.
Stretched to five minutes each, with 8 actors, they did so again, and the longest was 2.9 s.
They now last five minutes, in which two workers die. On fb7d228, with 16 actors (seeds 9951 and 9952), both kept every promise that they test, and the longest silence around a failover was 3.1 s beside the full disk and 4.1 s beside the hung one.
No actor that was asked for checkpoints went over 12 s without one. New actors were refused beside the full disk, as the manual says of the fullest node.
With anchors and margins, and 3 actors, both and `stores-fill-up` kept every promise that they test once more; the longest silence around a failover was 1.8 s.

**Attempt to break it.** A second look put objects for a minute through all nodes, with syncs slowed to about 2 s on one, two and all three disks. Nothing was lost, but two slow disks served worse than three: one writer got nothing for 68 s.
Benching starts an election, and a vote must be synced. With syncs longer than the election timeout none ever finished, where the old leader would have gone on. A group without a leader now gives each round three times what its fastest majority waits for its disks.
The longest gap went from 68 to 22 s with two slow disks, and from 11 to 2.6 s with one; with three it stayed at 36 s (one run each, on a loaded machine). `TestSlowDisksElectALeaderInPlaceOfAStuckOne` fails without it.

**With room set aside for uploads,** `store-stays-full` and `store-disk-hangs`, five minutes each, and `stores-fill-up` kept every promise that they test, twice, at a load of 100 to 240.

| Commit | Seeds | Longest silence around a failover, beside the full disk | Beside the hung one |
|---|---|---|---|
| Before the fixes of operator-1 to 4 | 30101 to 30103 | 2.8 s | 2.4 s |
| 59e1543 | 30111 to 30113 | 6.6 s | 1.9 s |
