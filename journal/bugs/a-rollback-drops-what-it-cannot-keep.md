# A rollback dropped, without a word, a state that it could not keep

**Found by** a model as tester. A rollback ended processes that could not be saved. Beyond its tenant's quota it also gave up the states that earlier rollbacks had left.

**Cause.** Every rollback was a forced stop.

**Fix.** A rollback stops the actor as a suspension does, and is called off if that fails. It is refused beyond the quota, as a label is. `force` does what every rollback did before.
The record says `if_saved`, so a new leader goes on in the same way. A forced rollback also forces an earlier one that still waits for the store, or it would wait behind that. A worker that has died has lost the state anyway, and its actor is rolled back without the flag.

**Not chosen.** Keeping the state beyond the quota: the tenant would be refused everything for a day, and nothing would tell it why.

**Cost.** Such rollbacks need the flag, also while the actor's worker cannot reach the store. A leader of an earlier release forces them all.

**Tests.** `TestOnlyAForcedRollbackDropsAStateThatCannotBeSaved`, `TestOnlyAForcedRollbackDropsWhatHoldsItsTenantBeyondItsQuota` and `TestARollbackKeepsTheFilesOfAnActorThatCannotBeSaved`.
