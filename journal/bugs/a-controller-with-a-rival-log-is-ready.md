# A controller with a rival log was listed as ready

**Found by** `TestTheControllersOutliveTheDisksOfMostByThemselves`, which once hung. It stopped a controller when all three were `ready`, and that left no quorum.

**Cause.** A controller announces itself to the leader that its own log names. If the same machine leads the others' new log, it was heard, until it gave its log up.
Four runs in which the old leader kept its disk did not show that. A follower does.

**Fix.** An announcement names the etcd lease of the leader's key, as the sender's log has it. The leader refuses one with another, but still takes its count of writes as a witness.
A revision would not do, as both logs can reach the same. A read through the quorum in each probe would have taken a slow disk for a rival.

**Cost.** One header. A controller of version 5 sends none, and is believed. `/healthz` still only says that a controller knows of some leader.

**Tests.** `TestAControllerWithARivalLogIsNotReady` failed four times of four without the fix, on real processes. It holds at most five elections to get the same leader, and shows nothing if the other wins all.
The first test no longer waits until all share one log.
