# A failover reset durable connections beyond 128 MiB of waiting bytes

**Found by** a model that held the manual's limits against its promises. 110 uploads to a server that had stopped reading showed it.

**Cause.** Each stalled connection held 1.75 MB in the actor's socket and the worker's, and nothing held senders back before the bound on what a cut saves.

**Fix.** Beyond 64 durable connections, further ones get a small buffer in the worker, and `tcp_wmem` in the actor's namespace is lowered while any of those is open. The bound is 400 MiB, which by arithmetic covers all 1,024 outbound connections.

**Test.** `TestManyStalledDurableConnectionsOutliveAFailover`.

**Cost.** Such a connection sends about 200 KiB for each commit, unless it is one of the two that are widened. A cut can take 400 MiB of the worker's memory.

**Left.** A program that sets `SO_SNDBUF`, or has thousands of stalled clients, can still pass the bound. Failing the checkpoint instead would never end, since only a commit lets bytes leave. No bound at all needs these bytes in a space of their own, as a state must stay under 512 MiB. [They have one now.](durable-connections-beyond-400-mib.md)
