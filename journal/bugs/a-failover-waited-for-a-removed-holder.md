# A failover waited for a removed holder

**Found by** [the long turn](../long-turn.md), in which one failover of 152 waited 15 s although its successor was ready after 1.

**Cause.** The leader remembers which worker last began to hold an actor's cut. That outlived the worker's removal. A holder without a lease is probed, in case it has only stalled, and a new worker at the same address answered every probe.

**Fix.** A worker that has been removed counts as gone, with no probe. `TestNoFailoverWaitsForAHolderThatHasBeenRemoved` fails without that.

This one condition is the only change to the product since b3655e5b, on which the release's long checks ran.
