package revocation

// A revocation works by these rules:
//
//   - It ends the bundles that were issued under a name until then, by the clocks of the leader and of the admin's machine.
//     A bundle that an issuer gives for a certificate has that certificate's date, so no renewal outruns a revocation.
//   - Gateways, egress nodes and a controller that cannot reach the store learn of it from the controllers. Every node keeps the list in its
//     directory through a restart, and ends the holder's open calls and connections, whichever side made them.
//   - Each controller and worker has its own key to Stet's store, which is revoked with it. A worker's reaches only the cluster's bucket, and nothing
//     under access/ or control/ except to read these lists.
