# A failover reset durable requests that waited at a full accept queue

**Found by** a model that read the code, and reproduced by another: 150 requests at once to Python's `HTTPServer` with a backlog of 2, through two deaths. In two runs 41 and 60 got 502. Without a death some were still waiting after 90 s.

**Cause.** The listener answered with a SYN cookie, and then dropped the handshake's end. So the worker had a connection of which the actor's kernel knew nothing, and no cut could save it.

**Fix.** After its `connect`, the worker asks `sock_diag` for the other end, and connects again if only the listener is there. All 150 were then answered, with and without the deaths. Turning cookies off was set aside, as that would change the actor's own connections too.

**Test.** `TestDialReturnsNoConnectionThatItsListenerHasForgotten`.

**Cost.** One more entry into the actor's namespace and one lookup for each inbound connection. It was not timed.
