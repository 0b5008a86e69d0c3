# A recovery shared a template's past, and lifted outbound rules

**Found by** a model as tester, who put a backup of the store back as the manual says.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An admin had deleted a secret and then shared the actor. Afterwards tenants' copies had the secret | The leader put every lost update back, the sharing too | An actor stays shared only if its head and the index agree on that | `TestARecoverySharesNoStateFromBeforeTheSharing` |
| Actors with `--outbound none` reached the outside for some seconds | They started from their old heads before the leader's next look for a recovery | The scheduler's read of a head puts lost updates back first | `TestNoActorStartsUnderRulesThatARecoveryHasBroughtBack` |
| A second tester: actors that carried on got their old rules back, until their next commit | A worker follows its instance's head, and the leader did not tell it when it had mended that | A worker by itself takes no limits from a head out of which a recovery has taken its last update. The leader tells it of the mended one | `TestOnlyAHeadThatARecoveryHasTakenBackHasOlderLimits`, `TestAnInstanceHearsOfTheLimitsThatTheLeaderPutsBack` |
| The same: a sharing was withdrawn and made anew, and the first came back | Head and index agreed | A head that lacks the actor's last update is not shared | `TestARecoverySharesNoStateThatWasWithdrawn` |

The testers' scripts pass with the fixes.

Two more ways were closed later. The target of a move took its limits from the recovered head, so the leader now reads and mends a head before each move (`TestAMoveJustAfterARecoveryKeepsItsRules`).
A restarted worker had forgotten which update its instance's limits were from, so that is now kept in the instance's directory (`TestOnlyAHeadThatARecoveryHasTakenBackHasOlderLimits`).
A leader that cannot read the head in 2 s lets the move go on: to refuse would tie drains to the controllers' link to the store.

**Cost.** Each move takes one more read. The admin must share such a template again, also one whose last update had failed. The first start of an actor whose update was lost takes a read and a swap more.
