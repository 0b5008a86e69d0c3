# A gateway served a domain without its certificate

**Found by** a model as tester. It is a regression of HTTPS by default.

**How it showed.** With a `domain` and no `tls-cert`, the variables of `token create --e2b` led to a host name that no client could verify. So did every port's origin.

**Cause.** The gateway served its bundle's certificate, which has no wildcard.

**Fix.** Such a gateway refuses to start, and names the two remedies. On the loopback it offers no origins under `localhost`.

**Rejected.** A wildcard from the cluster's authority: origins are for browsers, which do not trust that.

**Cost.** None for bundles of earlier releases, which do not serve their own certificate.

**Test.** `TestADomainNeedsACertificateThatNamesIt`.
