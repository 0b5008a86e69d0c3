# Under a rule, a last request was lost behind exit code 0

**Found by** a tester of 13a1cdef. The manual had it as a limit.

**How it showed.** A job posted its result in HTTP/2 and exited. With handshakes of 100 ms, six results of six never arrived, and `unsent` was not set.

**Cause.** The proxy cancelled a request of HTTP/2 at its client's end, here while it connected anew. The relay took the loopback's acknowledgment for the server's.

**Fix.** [The new proxy](../faithful-proxy.md) passes all that came before the end. The relay waits for the server's acknowledgment of that end, and counts bytes in the proxy and in the server's socket as not yet arrived.

**Tests.** `TestALinkIsFinishedOnlyOnceTheServerHasAll`, `TestALinkFailsIfTheServerHasMissedBytes` and `TestAnEgressNodeJudgesAnInjectedConnectionByItsFarEnd`.
