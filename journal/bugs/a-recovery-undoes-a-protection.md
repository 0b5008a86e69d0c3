# A recovery shared a template's past, and lifted outbound rules

**Found by** a model as tester, who put a backup of the store back as the manual says.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An admin had deleted a secret and then shared the actor. Afterwards tenants' copies had the secret | The leader put every lost update back, the sharing too | An actor stays shared only if its head and the index agree on that | `TestARecoverySharesNoStateFromBeforeTheSharing` |
| Actors with `--outbound none` reached the outside for some seconds | They started from their old heads before the leader's next look for a recovery | The scheduler's read of a head puts lost updates back first | `TestNoActorStartsUnderRulesThatARecoveryHasBroughtBack` |

Both tests fail without the fix, and the tester's scripts pass with it.

**Cost.** The admin must share such a template again. The first start of an actor whose update was lost takes a read and a swap more.
