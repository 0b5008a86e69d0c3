# Calls beyond a server's limit on streams hang

**Found** by a model as tester. A burst of gRPC calls to a server that allows 4 or 16 streams hung until their deadlines, while the server was idle.

**Cause.** The gateway offered a new connection before its transport had read the server's settings, so up to 100 streams were reserved. `net/http` counts the others' reservations against the true limit, and each call waited for those behind it.

**Fix.** A connection is offered once the transport has read past its first frame.

**Test.** `TestATrunkIsOfferedOnlyOnceItKnowsTheServersLimit`.
