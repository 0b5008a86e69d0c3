# A move told of a loss where nothing was lost

**How it showed.** In the promise checker, a move's target got SIGTERM between the last cut and the swap, which an outage of the store held up. The move failed with "undoes up to 15.5s of work", though the next epoch began from the last write.

**Cause.** The swap named a lease that the target's next process had closed. Nobody could tell that the epoch had never run, so the takeover recorded a loss.

**Fix.** A worker that is told to stop first lets the actors that are on their way to it arrive, as [control-1](bug-control-1-planned-restart.md) tells. A move counts from its last cut's rebuild until its start, its withdrawal, or a minute.

**Cost.** A restart can take up to a minute longer for each move whose source has gone silent.

**Test.** `TestARestartWaitsForAMoveWhoseSwapIsHeldUp` holds the swap while the target is told to stop. If the worker does not wait for the moves that it has rebuilt, it fails with the same false report.

**Tried.** Only on paper: a note in which a stopping worker lists the epochs that it has run. That would correct the report, but the connections would still end.

**Left.** If the target dies or is cut off at that moment, or the swap is held up for over a minute, the loss is still recorded (`TestKnownAMoveToAWorkerThatHasJustDiedLosesNothing`). To know better, the target would have to swap the head once more before it runs the actor, in every move's blackout.
