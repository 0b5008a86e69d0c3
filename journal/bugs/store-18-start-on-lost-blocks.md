# store-18: a start on lost blocks never ended

**How it showed.** In one of twenty recoveries, an actor whose newest generation had lost a pack stayed `starting` until it was removed, 83 s later, and showed an old error. The controllers send no rollback while a start is under way.

**Cause.** A volume gives up on blocks that the store has denied for 10 s, but only once it is mounted. The reads of the mount itself, and the opening of the base, were repeated without end.

**Fix.** `volume.Open` gives up by the same rule. The start fails with the name of the missing object.

**Cost.** None. An outage is still waited out.

**Test.** `TestAVolumeWhoseFirstBlocksAreLostFailsToOpen` fails without the fix.
