# A revoked admin kept its shell

**How it showed.** 20 s after `stet revoke admin`, its shell still ran commands.

**Cause.** Controllers checked a certificate when a call began, workers and stores when a connection did, and gateways and etcd's peer port never.

**Fix.** `rpc.Vet` wraps the handler of every role. It checks each request, and when the certificate is revoked it cancels those under way, sets their deadlines, and closes the connections that a handler has taken over. Etcd no longer listens by itself: our server serves its peer handler. A gateway asks the controllers for the list, as an egress node does.

**Cost.** A lock and a map entry for each request with a certificate. Each gateway makes one more call every 2 s. On etcd's peer port, `TCP_USER_TIMEOUT` replaces etcd's own timeouts for reads and writes.

**Test.** `TestARevokedCertificateLosesItsStreams`, `TestEtcdRefusesARevokedController`, `TestAGatewayRefusesARevokedMonitor` and the store's `TestARevokedAdminIsRefusedOnItsOpenConnection` each fail without the fix. `TestARevocationEndsWhatIsOpen` covers handlers that ignore their context. The case fails on 3e6ac60 and passes now.

**Left.** A client checks a server's certificate only in the handshake, so a connection that a node has made to a revoked server lasts until it breaks.
