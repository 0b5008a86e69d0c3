# An instance that outlived a forced stop stayed in a hurry

**Found by** a model that read the code. Nobody has shown it on a cluster.

**Showed as** cuts that pass without [their trial restore](trial-restore.md). A forced stop can be stale, as while the worker's lease changes, or be withdrawn while it waits behind another order.
The instance then ran on, and for the rest of its life each trial had one second, and a cut whose trial could not be made was acknowledged.

**Cause.** `Instance.Hurry` ended a context, at the arrival of the order.

**Fix.** The worker derives the hurry from its state after each event: a `ForceStop` of that epoch is under way or queued, or the worker is leaving.
So it also holds for a forced stop that came in the head, and for an instance that arrives after a notice. Both had lacked it, and the first could be ended unsaved for a mistrial.

To end the hurry with the call would have been wrong, as an order outlives its call.

**Test.** `TestAnInstanceIsHurriedOnlyWhileAForcedStopWaits` fails without it, for both ends of the order.

**Cost.** None.
