# Under a rule, a dead instance's upload overwrote its replacement's

**Found by** a tester of 13a1cdef.

**How it showed.** An actor with a rule uploaded to a slow server, and its host died. The egress node finished that upload after the replacement's had been stored.

**Cause.** The failover reset only the loopback socket. The proxy gave the request 5 s more, and then closed the server's socket in good order, so the kernel sent all that it held.

**Fix.** The relay's reset also resets the server's socket, before it admits the replacement. See [the new proxy](../faithful-proxy.md).

**Tests.** `TestADeadInstancesUploadNeverCompletes` and `TestAnEgressNodeJudgesAnInjectedConnectionByItsFarEnd`.
