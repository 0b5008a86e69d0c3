# A recovery brought a halt back

**Found by** a model as tester. It is a regression of the copy of cordons and halts in the store.

**How it showed.** The store was backed up after `stet down`, and later recovered from that backup. When the index was then lost, the new leader suspended every actor.

**Cause.** The leader remembered for its whole term what it had stored, so it never saw that the copy had gone back.

**Fix.** It reads the copy again after each recovery. That costs one read.

**Test.** `TestAHaltThatARecoveryBringsBackIsUndone`.
