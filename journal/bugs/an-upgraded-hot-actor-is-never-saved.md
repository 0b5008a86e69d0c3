# A hot actor of version 4 was never saved again after its worker's upgrade

Found by a model as tester.

**How it showed.** Its worker was upgraded in place, and later killed just after a promotion's commit. The actor ran on with no error, and no checkpoint or move succeeded.

**Cause.** The next worker could not use the spool, and so had to save the files again in full. A block server of version 4 cannot do that, and the worker retried for ever.

**Fix.** An actor with such a server takes no provisional cuts.

**Cost.** Until its next move or restore it is saved only as `bandwidth` allows, as in version 4.

**What is left.** One that a worker of version 5 has already let run ahead meets the same if its spool is lost at the upgrade from that. Moving it first avoids this.

**Test.** `TestAVolumeThatCouldNotMakeUpForItsSpoolDoesNotRunAhead`.

**Last word.** Version 7 [runs beside no node older than version 6](../dropping-old-nodes.md), so no worker that lets such an actor run ahead comes just before it. The block server can outlive
all those upgrades, so the fix and its test stay. The upgrade step says to move such actors once.
