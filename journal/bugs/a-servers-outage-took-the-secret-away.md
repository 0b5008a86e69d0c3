# A server's outage took the secret away

**Found by** a tester of 13a1cdef.

**How it showed.** A server with a rule answered no SYN for 12 s. The actor then reached it directly, and every request on that connection got 401.

**Cause.** When an egress node could not connect, the worker let the actor try by itself, so that it learns the true error. It did so for hosts with rules too.

**Fix.** Such an attempt is refused with a reset. To let it wait would have kept a client from its next address for two minutes, also where the port is simply closed.

**Test.** `TestAServersOutageTakesNoSecretAway`.
