# A revoked worker renewed its way back

Found by a tester of 13a1cdef, a model, on a local cluster.

**How it showed.** A group's worker was revoked while its zone, with an issuer and a controller, was cut off. It renewed its certificate there, and got actors once the network had healed.

**Cause.** The issuer believed one controller's list, however old. The new certificate and key to the store were dated after the revocation, and so valid for good. An issuer whose clock was ahead could do the same, and a revoked group's token could still add workers there.

**Fix.** A bundle has the date of the certificate that was shown for it: the group's token at first, and then the worker's last. So a revocation of the worker ends every renewal, whatever an issuer knows and whatever its clock says.
A group's revocation does not end its workers. For a join, the controller therefore reads the store's list first, or fails.

Asking for a current list at each renewal was not built. It leaves the clocks, and would let certificates expire in an outage of the store.

**Cost.** A join takes one read of the store, and waits while that is away. A controller of 13a1cdef ignores the request for that read.

**Left.** Under Kubernetes the pod's token is the proof, and gets a bundle of the present date until the Node is deleted.

**Tests.** `TestARenewalOutrunsNoRevocation`, `TestAnIssuersClockOutrunsNoRevocation` and `TestAGroupThatOnlyTheStoreKnowsToBeRevokedAddsNoWorker`.
