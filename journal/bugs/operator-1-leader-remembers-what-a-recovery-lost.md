# operator-1: a `publish` deleted an actor whose longer lifetime a recovery had lost

Found by an independent tester of the operator's tools.

**How it showed.** After `node recover` the index had the new spec and the head the old one. `inspect` showed the new lifetime until the next update copied the head's into the index, and the actor was then removed.

**Cause.** After a recovery the leader looked only at the heads that it did not know. Nothing that it remembered was compared with the store.

**Fix** (`controller/recovery.go`). It now goes over all that it remembers. What a user wished stands, and what an actor has reached is as its head says.

| The leader remembers | After a recovery |
|---|---|
| Lifetime, ports and sharing | Written back into the head. Until then, each read of a head that has a newer recovery's mark takes them from the index, so no update, expiry or fork goes by the old ones. |
| A suspension, or a removal that has not ended | Stored again |
| The name `NAME-ID` of a removed actor that has come back to find its own taken | Written into its head. Otherwise a rebuild of the index could give it the name of its successor, as the same tester suspected. |
| An exit | Forgotten ([operator-4](operator-4-lost-exit.md)) |
| A higher epoch | The head skips past it ([operator-3](operator-3-second-recovery-from-one-backup.md)) |
| Tokens and quotas | Read again, so lost ones are gone at once and not at some later change of leader ([operator-2](operator-2-lost-token-works-on.md)) |
| Revoked bundles | Were written back already |

**Not chosen.** To have `node recover` write the specs back. It works without the controllers too, and they may return with their index afterwards.

**Cost.** One read of every head after a recovery, and after a rebuild of the index of a store that has ever had one. An update that lands without an answer in those seconds may be undone. No format changes.

**Left.** If the controllers lose their data between the loss of the disks and that pass, the update has no copy left.

**Tests.** `TestAnUpdateOutlivesARecoveryThatLosesIt`, `TestASuspensionThatARecoveryLosesIsStoredAgain`, `TestAnActorThatComesBackUnderAnotherNameKeepsThat` and `TestARemovalWhoseTombstoneARecoveryLosesEnds` fail without it. The tester's script passes.

**Attempt to break it,** by an independent tester. It held. The four first cases pass. On a local cluster with 21 actors, the survivor missed three `publish`, three new lifetimes, an end of sharing, suspensions, resumptions, moves, rollbacks, a fork,
two exits, two removals whose names were used again (one a tenant's, of the greatest length) and a revocation. That ran three times: with the controllers up, down during the recovery, and restarted right after it.
All was as the manual says, also after the controllers had then lost their data, and the published ports answered. An index from a backup, older than an update that the store had, was not written into the heads, with an earlier recovery or without.
The new tests passed 25 runs of 25 at a load of up to 200. Beside this, [the command waited without end](recovery-waits-for-restarted-controllers.md) for controllers that had all restarted.
