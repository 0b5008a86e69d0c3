# check-5: after a recovery, a change of leader resets forwarded connections

**How it showed.** In the promise check, without an egress node, a healthy worker reset the connections that it forwarded 0.6 s after the leader's planned restart. A `node recover` had run a minute before. Without one, 30 such restarts changed no lease.

**Cause.** A recovery seals every lease in the store. A worker that renews with the leader learns of that only when it next renews in the store, as it does while there is no leader. It then opens a new lease, and the relay resets what it forwards at every change of lease.

**Open.** Each worker meets it once after a recovery, and both ends see their connection end. No saved work is lost, and connections through an egress node are not forwarded.
The reset keeps the waiting bytes of a replaced instance from the outside. To skip it, the relay would have to know that no time lay between the two leases and that the recovery fenced none of those instances. Changing the lease at the recovery would only bring the reset forward. Neither was tried.

**Test.** `TestKnownAForwardedConnectionOutlastsAChangeOfLeaderAfterARecovery` in `test/e2e` is expected to fail. Its connection outlasts a change of leader and the recovery, and ends at the next change of leader.
