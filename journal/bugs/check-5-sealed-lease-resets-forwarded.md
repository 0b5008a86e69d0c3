# check-5: after a recovery, a change of leader resets forwarded connections

**How it showed.** In the promise check, without an egress node, a healthy worker reset the connections that it forwarded 0.6 s after the leader's planned restart. A `node recover` had run a minute before. Without one, 30 such restarts changed no lease.

**Cause.** A recovery seals every lease in the store. A worker that renews with the leader learns of that only when it next renews in the store, as it does while there is no leader. It then opens a new lease, and the relay resets what it forwards at every change of lease.

**Fix.** The reset keeps bytes that waited through a lapse from the outside, as their instance may have been replaced meanwhile. So the relay now resets only if the old lease's deadline passes before the next is open.
Without a lapse nothing has waited, and the connections are as they would be under one lease. That also covers a lease that is replaced because its voters have changed.

**Cost.** Between the two leases the connections pause, for one write to the store.

**Tests.** `TestAForwardedConnectionOutlastsAChangeOfLeaseAfterARecovery` in `test/e2e` fails without the fix. It waits for the change of lease where the first test slept; that one passes too.
`TestOnlyALeaseThatHasLapsedResetsWhatIsForwarded` covers the lapses.

**Attempt to break it.** Someone who did not write it read the order of leases, and ran both tests 20 times on a loaded machine. It held.
