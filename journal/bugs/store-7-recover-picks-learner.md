# store-7: `node recover` chose a replica without data, and erased the one that had it

**Showed:** two disks were lost while the third node was being replaced. The recovery rebuilt from the successor, which had only metadata, and deleted all 16 objects as lost.

**Cause:** the survivor was chosen by applied index, and a tie by name. `Force` unseated every other replica, and an unseated node deletes its blobs.

**Fix:** the replica with the greatest log (term, then index, applied or not) is forced, and every other replica that has a state keeps its seat, as a voter:
a group gives up a learner at once, but a surplus voter only when those that stay are whole. Objects are dropped only once all the nodes that the placement names are seated, and all seats have been asked twice.

**Cost:** the peers' call to force a group has new arguments, and accounts carry the logs' ends. A recovery therefore needs this release on every store node, and says so.

**Test:** `TestRebuildKeepsWhatOnlyALeavingNodeHolds` fails without the fix. The case passes.

**Not done:** blobs on a member that has neither a seat nor a place in the group are not looked for. Such a member was removed only after the three that stayed were whole.

**Attempt to break it.** A second look read the choice of the survivor and the order in which objects are dropped, reran the case, and rebuilt one to three groups of a five-node store four times, each after one node had been away. It found nothing. It did not try a removal of a node during a recovery.
