# Snapshots of all store machines lost work without a report

Found by a model as tester, after [the journal](a-cold-backup-of-all-store-nodes.md) had left it open.

**How it showed.** All store machines came back from snapshots, with their marks and anchors. Acknowledged work was gone, there was no `last_loss`, and an epoch and a generation were used again.

**Cause.** To the store those are the bytes of a power cut. The controllers had seen it further on, and had noted that only for actors at rest.

**Fix.** The leader raises `control/pulse` twice a second, and notes each confirmed value in the index. If it reads a lower one it writes `went back`, and the store closes all groups for `stet node recover`, which writes `recovered`.
A controller that has restarted acts only after its first reading of the pulse.

At first a missing pulse counted as sound. A model as tester then lost work with snapshots from before the upgrade. Now only another store may lack it.
The same tester found two more holes. A new leader read the old tokens before the store closed, and vouched for them in the recovery; each reading of them now checks the pulse.
And a recovery of copies in the pulse's group reset it unread; that now covers all groups (`TestCopiesInThePulsesGroupPutAllGroupsInDoubt`).

| Option | Why not |
|---|---|
| Use `control/serial` | It stands still while actors only commit, and a recovery could not reset it without letting old copies of etcd pass. |
| Have the leader fence every head | Removed actors and revoked tokens would come back unasked, and the originals could no longer be put back. |
| Have workers read the pulse, and close the store themselves | One stolen worker could then close it. |
| Have a refuted node count itself a copy | Nodes that hear of it one after another each take the others for originals. |

**Cost.** Two small swaps in the store and two writes to etcd each second, also in an idle cluster. A controller's first term also needs the pulse's group.

**Left.** Nothing tells if two disks of the pulse's group are lost as well, or if the snapshots are from the leader's last half second. A leader that has stayed up can act for about a second before the store closes. Other makers' stores have no pulse.

**Tests.** `TestAStoreThatHasGoneBackClosesForARecovery`, and on a cluster `TestSnapshotsOfAllStoreMachinesServeOnlyAfterARecovery`.

## If the controllers have gone back too

The index was the only witness, so the operator had to delete `mark`. Now each renewal gives the worker a *receipt* for the last pulse, signed with a secret that only controllers have. The worker keeps it on disk, and shows it to every leader.
A leader that has gone back raises the pulse to the present at once, past every receipt. So it notes its long steps in the index, and a receipt from inside one is proof too. One from before a recovery proves nothing.

A worker whose receipt is in doubt gets no new lease until the store has settled that. At first each leader signed with its own key, and the test saw an epoch used again; I had guessed at a lost swap.
Then a revoked token came back, as the leader had read the old ones before the worker spoke. It now vouches for none, and takes none from memory until it has read them after the recovery.
A model as tester then put back an index that was older than the store. It was emptied, and the first step with it. The pulse now waits until the index is trusted.

**Cost.** About 80 bytes each way in a renewal, and a small file that each worker replaces every 2 s.

**Left.** Until a worker with a receipt reports, others can be given actors. A leader with an empty index notes no step until it knows the cluster's version.
If every machine is from the snapshots or empty, each has the very bytes that a power cut at that time would have left it. The store must serve unattended after that, so no rule can close it; only deleting `mark` tells it.

**Tests.** `TestSnapshotsOfAllStoreMachinesServeOnlyAfterARecovery` has a story for each witness alone. `TestAWitnessClosesOnlyAStoreThatHasNeverHadItsPulse` has the rule.

**A leader's death.** One that died between its first pulse and its next write to the index forgot that step. This was found by reading. It now notes a long step beforehand, and whoever finds the store at that step's end takes it as made.
The first form lost the step at a second death, as the test showed, so taking it is noted too. That costs a write to etcd for each long step. `TestAGapOutlivesTheLeaderThatHasMadeIt` has three deaths; the moment was not forced on a cluster.

## A second upgrade closed a sound store

A model as tester upgraded the controllers, took them back, and recovered a backup with version 5. The next upgrade closed the store, since the index still had a pulse and that recovery had not written `recovered`.
Witnesses are now told only once the cluster's version is 6 (`TestAnOldStoreNodeHoldsTheClustersVersion`). So during an upgrade only the leader's memory is one.
