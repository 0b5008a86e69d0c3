# A revoked admin kept its shell

**How it showed.** 20 s after `stet revoke admin`, its shell still ran commands.

**Cause.** Controllers checked a certificate when a call began, workers and stores when a connection did, and gateways and etcd's peer port never.

**Fix.** `rpc.Vet` wraps the handler of every role. It checks each request, and when the certificate is revoked it cancels those under way, sets their deadlines, and closes the connections that a handler has taken over. Etcd no longer listens by itself: our server serves its peer handler. A gateway asks the controllers for the list, as an egress node does.

**Cost.** A lock and a map entry for each request with a certificate. Each gateway makes one more call every 2 s. On etcd's peer port, `TCP_USER_TIMEOUT` replaces etcd's own timeouts for reads and writes.

**Test.** `TestARevokedCertificateLosesItsStreams`, `TestEtcdRefusesARevokedController`, `TestAGatewayRefusesARevokedMonitor` and the store's `TestARevokedAdminIsRefusedOnItsOpenConnection` each fail without the fix. `TestARevocationEndsWhatIsOpen` covers handlers that ignore their context. The case fails on 3e6ac60 and passes now.

**Clients.** A client checked a server's certificate only in the handshake, so a connection to a revoked server lasted. Each dialer now gives its connection to `pki.Watch`, which closes it before the revocation returns.
That costs a map entry for each connection. Workers and controllers had never checked a store node's certificate against the list, and now do.
`TestAClientLeavesARevokedServer`, `TestATunnelToARevokedNodeIsClosed` and `TestAWorkerLeavesARevokedStoreNode` fail without that. Etcd's own client is not covered: it stops calling a member that is removed.

**Attempt to break it.** A second look found two ways for a revoked admin to be served. A controller that alone lacked the store never heard of the revocation, and passed its calls on to the leader. And a controller that started while the store was away knew of none. Controllers now also ask one another, and controllers and workers keep the list in their directories. `TestAControllerWithoutTheStoreLearnsOfRevocations` and `TestARevocationOutlastsARestartWithoutTheStore` failed before that; no test covers the worker's file. Etcd's peer port was tried with a follower that hung, was paused or was cut off for 20 s under writes: with the leader killed at its return, there was a quorum within a second each time. The case passes.

A third look restarted a worker and a controller with a torn file, and with a directory in its place. Both warned and started. But a write that failed was not repeated until the next revocation. Each later reading of the lists now repeats it (`TestRevocationsAreKeptAgainAfterTroubleWithTheirFile` failed before).

Store nodes, gateways and egress nodes forgot the list at a restart until they reached their peers. They now keep it too, so gateways and egress nodes have a `dir`. The file is synced, since a power cut is when nodes start alone.
A revocation waits at most 5 s for it, so that a hung disk holds up no later one. `TestARevocationOutlastsARestartWithoutAQuorum` failed before, and `TestAnEgressNodeRefusesARemovedWorker` now restarts that node.

A further look found that the file did not say whose list it was. Gateways of two clusters on one machine have the same default directory, and holders have the same names, so after a restart one refused for good the `worker-1` or `admin` that the other cluster had revoked.
The file is now named after the authority (`TestAnotherClustersRevocationsAreNotTakenUp` failed before). `TestDeployment` left such a file in the host's `/var/lib/stet`, and now gives its gateway a directory.
Someone else read the three tests that this changed, and found that they assert all that they did. No release wrote the file under its earlier name.
