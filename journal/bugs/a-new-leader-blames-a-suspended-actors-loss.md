# A new leader blamed a call for a suspended actor's earlier loss

**Found by** a model as tester. A restart, a suspension, and then a fork across a change of leader gave `aborted` for that restart.

**Cause.** A new leader dates a loss by how long the actor has run since. One that rests has hardly run, so the loss might have fallen within the call.

**Fix.** Every controller watches the count that ends each batch of the index's writes, and notes on its own monotonic clock by when each revision had been written (`index/calendar.go`).
A new leader so knows by when each record said that its actor rests, and that all its losses were over by then. No clocks are compared.
The checker then showed the same for a running actor whose worker was paused, and so could tell no uptime. The record now also dates its last rollback or restart (`TestANewLeaderNamesTheLossThatFellWithinTheCall`).

**Not chosen.** The sum of the terms' lengths, kept in the index: it lacks the election, which is just when such a call begins. The count that followers hear in their announcements: it comes only once a second.

**Cost.** One watch of one key for each controller, and at most 30,000 dates in its memory.

**Left.** A controller knows nothing of the time before its own start. A call that began before that still gets `aborted`, which is the safe side. Only wall clocks could tell more.

**Test.** `TestANewLeaderDatesTheLossOfASuspendedActor`, which also checks that a call from before the loss is still told.
