# One wrong clock made `last_loss` say that lost work stood

**Found by** a model as tester, who set one worker's clock ten minutes ahead.

**How it showed.** The loss named a cut from after the lost write. After that worker's restart, the checkpoint's age was too small.

**Cause.** A head notes by how much the clock of each cut was off, and only the retiring of history used that.

**Fix.** Losses, their events and `history` use `Kept.Instant`. A worker that attaches takes the older of the two times. An undone restart had kept its cut's age in `lag` too, which is now the field `age`.

**Left.** A fork or an import takes the time from a manifest, which has no lag. A restarted worker goes by its own file's time until it has read the head.

**Test.** `TestALossIsDatedByMostClocks`. The tester's script, which also checks the age, passes.
