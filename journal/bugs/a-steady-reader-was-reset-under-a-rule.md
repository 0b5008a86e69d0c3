# A steady reader's upload was reset under a rule

**Found by** a tester of the rebuilt proxy, which had caused it.

**How it showed.** A job uploaded some megabytes to a slow server, and exited. The connection was reset 30 s later, although the server was reading.

**Cause.** A worker sees a far end's progress only as bytes leave for the egress node. The kernel had enlarged the buffers of the proxy's two sockets to megabytes, so all had left at once.

**Fix.** Those buffers are fixed, and the relay's own socket holds that much less. As much then waits on the node as without a rule.

**Test.** `TestALinkTakesLittleMoreThanTheServerHas`.
