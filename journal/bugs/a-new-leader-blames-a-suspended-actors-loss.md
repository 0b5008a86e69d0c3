# A new leader blamed a call for a suspended actor's earlier loss

**Found by** a model as tester. A restart, a suspension, and then a fork across a change of leader gave `aborted` for that restart.

**Cause.** A new leader dates a loss by how long the actor has run since. One that rests has hardly run, so the loss might have fallen within the call.

**Fix.** Every controller watches the count that ends each batch of the index's writes, and notes on its own monotonic clock by when each revision had been written (`index/calendar.go`).
A new leader so knows by when each record said that its actor rests, and that all its losses were over by then. No clocks are compared.
The checker then showed the same for a running actor whose worker was paused, and so could tell no uptime. The record now also dates its last rollback or restart (`TestANewLeaderNamesTheLossThatFellWithinTheCall`).

**Not chosen.** The sum of the terms' lengths, kept in the index: it lacks the election, which is just when such a call begins. The count that followers hear in their announcements: it comes only once a second.

**Cost.** One watch of one key for each controller, and at most 30,000 dates in its memory.

**After a restart.** A controller knew nothing of the time before its own start, so with a single one every call across its restart was blamed. It now keeps a thinned calendar in a file, dated by the boot clock, and writes that at most ten times a second.
The file names the index's last count and its revision. If etcd does not have those, because it has gone back or has compacted them away, the file is ignored.

**Without any calendar.** A checker then wiped all controllers during an export, which was blamed for its own client's earlier rollback. A head now has the time of each rollback and restart by its leader's boot clock. That decides on the same boot, and only for a call that is older than the leader's process or its index.
Wall clocks were built first, and would reach further. That attempt failed: [they hid a rollback](a-wall-clock-hides-a-rollback.md). `TestALeaderWithoutAnIndexDatesARestart` has both orders.

**Left.** A failover is recorded by a worker, whose boot clock the leader does not have. Asking that worker would narrow this, unless it has rebooted too; that was not built. No clock but the wall's spans a reboot, and a new disk has no file. A call from before those can still get `aborted`. The two cases, a loss just before the call and one just after its start, then leave the same data on every node, and the second must be reported.
`TestKnownALeaderWithoutItsCalendarBlamesAnEarlierLoss` shows it.

**Test.** `TestANewLeaderDatesTheLossOfASuspendedActor`, with one controller and with three. It also checks that a call from before the loss is still told.
It used to leave seconds between its steps. It now waits until each controller's file has the last count, and makes each attempt on a new connection to the leader.
