# check-21: a removal during a worker's restart cost its neighbours their unsaved work

**Found by** the check of the promises at b960b87, seed 15010. Someone who wrote none of the product ran it, and found the cause in its logs.

**How it showed.** A worker's planned restart took 3.3 s, within the 5 s that it has. Five of its actors failed over.

**Cause.** Another of its actors was removed just then. After three refused calls, which took 0.3 s, the leader closed the worker's lease to get at that actor. The lease then ended before the next process could take the others back.

**Fix.** A removal leaves a worker its lease for the first 6 s, and keeps calling meanwhile.

**Cost.** Removing an actor from a worker that reaches only the store takes up to 6 s longer.

**Test.** `TestARemovalLeavesAWorkerItsLeaseForAsLongAsARestartTakes`, in the simulator, fails without the fix. It shows the closing of the lease, not the failover. Two earlier forms, and five tries on a real cluster, showed nothing without the fix: the failover takes a restart that is slow, but not too slow.

**Read** by the tester who found it, who did not run it. In the recorded run the lease was closed 0.6 s after the burial, and the next process had its lease after 3.4 s, so 6 s cover that.
The wait always ends: both new branches set a timer, and the head that could start the 6 s again is dropped with each command and each stall.
The 6 s count from the burial, not from the worker's silence. So a restart that begins some seconds into a slow removal, or one that first waits for arriving actors and refuses commands meanwhile, may still lose its lease. That was not tried.

## A restart that begins later

The simulator showed it: a worker that fell silent 4 s into a removal had its lease closed as it came back, without being asked again.
A removal now also spares a worker that says it is restarting, or has been silent for under 6 s, and asks its next process first. That ends 66 s after the burial, which is also the most that it can cost.
`TestARestartThatBeginsDuringARemovalKeepsItsLease` fails without it. It was not tried on a real cluster.
