# A rollback that waited for the store named no remedy

**Found by** the second reader of `TestAnExitBehindAStuckCheckpointIsRolledBack`, which had come to ignore how its plain rollback ended.

**Showed as** no answer in 60 s, for an actor whose worker alone had lost the store.

**Cause.** The call was not hung: its bound is 75 s. On a cluster it ended after 75.2 s, and after 75.4 s for an actor that had not exited. A plain rollback must save the present state first.
But the error said only "a is running, and Stet keeps trying", with the reason. It did not say that the rollback was still to come, as it did once the store was back, nor that `--force` ends the wait. The manual said that a plain one ends such an exit.

**Fix.** The error and the manual say both.

**Test.** That test now demands the bound, the reason and the remedy, and that the instance is still there, before it forces the rollback.

**Cost.** The test takes 75 s more.
