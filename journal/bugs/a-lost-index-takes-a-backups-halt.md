# An index that is lost at a recovery takes a backup's halt

**Open.** Found by a model as tester.

**How it showed.** A backup from after `down` was put back, and all controllers lost their disks at once after the recovery. The halt returned, and a later cordon was gone. With 12 s in between, both were right.

**Cause.** The leader stores cordons and halts again only once it has gone over all heads.

**Why no fix closes it.** Only the index and the store have them. If the index is lost before the store takes its first write, every copy that is left is the backup's, as for a cluster that was never woken.
Storing them before the heads would shorten the seconds; that was not built. A halt loses no work, and `stet up` ends it.

**Test.** `TestKnownAnIndexThatIsLostAtARecoveryTakesAnOldHalt`.
