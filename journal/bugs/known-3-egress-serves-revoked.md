# known-3: an egress node served revoked workers

**How it showed.** After `node rm`, the worker's certificate still made connections through an egress node.

**Cause.** Nothing gave that process the list of revocations.

**Fix.** It asks a controller every two seconds, at the addresses that its bundle already had, and vets each request and each open connection as the other roles do.
Having workers pass the list on was rejected, since a worker could then revoke others.

**Cost.** A new path on controllers, `/revoked`.

**Test.** `TestAnEgressNodeRefusesARemovedWorker` in `test/e2e` fails on 3e6ac60.

**Attempt to break it.** A second look only reran the test, which passes.
