# Checkpoints were acknowledged on a pack that the store had lost

Found by a model as tester, on a local cluster.

**How it showed.** A pack was stored while one node was down; a second lost its disk, and the third's copy had a bad bit. All nodes said "1 blobs missing", and `node recover` found nothing to recover. The actor was whole, got further checkpoints acknowledged, and none restored.
After a real recovery, `down` and a repeated labelled checkpoint also called a damaged suspended actor saved.

**Cause.** Only a recovery's mark made a writer look for its base, and that look was a listing, which still had the pack. A recovery looked for lost copies only in groups without a quorum. Two answers of the controllers skipped `checkSurvived`, and a halt looked only at actors that had been running.

**Fix.** A repair that every holder has answered, and none could supply, writes the note `lost/KEY` and then a new `losses`. Workers read that every 3 s, before each requested checkpoint and before each last commit, and treat a change as they treat a mark.
`Missing` and `FindHostFile` count a noted object as gone, so the actor saves it again, and forks, rollbacks and calls on suspended actors refuse. The store withdraws a note once its object is deleted or whole.
`node recover` looks for lost copies in all groups. It also no longer drops a blob whose copies are damaged in different blocks.

| Option | Why not |
|---|---|
| Mend only `node recover` | False acknowledgments would go on until an operator acts. |
| Have the store delete the object | Its other blocks are of use, and the disk that was thought lost may only have been unmounted. |
| Have the leader mark every head | It needs the controllers, and would race with a real recovery over the guards. |

**Cost.** One read of a missing key for each worker every 3 s, and one for each requested checkpoint, suspension, fork and rollback. While an object is lost, each change of the notes has every running actor list its packs.

**Left.** A routine commit may build on the pack for 3 s after the note, and is then replaced. If the group that holds `losses` is down, the last news stands.

**Attempt to break it,** by a model as tester. A lost part of libc stopped every save: workers stored it again, and the store refused to let them change a whole host file. The first test had used a bucket without that rule.
A file with a note no longer counts as whole (`TestAWorkerStoresALostHostFileAgain`).

**Tests.** `TestALostObjectIsNotedUntilItIsWholeAgain`, `TestALostStripeIsNoted`, `TestARecoveryDropsALostObjectOfAGroupThatHasAQuorum`, `TestNothingIsAcknowledgedOnAPackThatIsLostWithoutARecovery`, `TestAHostFileThatIsNotedAsLostDoesNotCountAsStored` and `TestNoCallTakesALostGenerationForSaved`.
