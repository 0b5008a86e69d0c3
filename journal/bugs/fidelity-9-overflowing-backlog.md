# fidelity-9: a server whose backlog overflows was never saved

**Cause.** A client whose handshake the listener has dropped can write, and those bytes are in no accept queue.

**Fix.** They are read from the client's send queue, and count only if nothing had been acknowledged afterwards. A restore puts all waiting clients in the queue, as it already did.

**Cost.** One operation in repair mode for each such client, in the pause.

**Left.** Over 4,096 waiting clients of one port are still refused. A client that was closed before it got into the queue has no descriptor, and is lost, as before.

**Test.** `TestScenes/inet/unqueued` failed on 3e6ac60. It overflows the backlog with `TCP_DEFER_ACCEPT`; a filter on the listener was tried first, and an actor may not attach one. `overloaded-server-unsaved.sh` passes.

**Attempt to break it.** A second look followed, in the code only, a retransmission that arrives at each step of the cut: the bytes are either still all in the send queue, or the cut is repeated. It then mended the closed client. When a listener has dropped a packet since it was last found without waiting clients, the cut lists the sockets, finds each such client in the kernel's table of ports, and reads its send queue twice. That costs a dump of the host's TCP table in those pauses, and needs BTF and the table of Linux 6.8. `TestScenes/inet/orphans` hangs without it. The case passes. Fifty clients that write and close, against a slow server with a backlog of 5, went through five checkpoints and five moves with pauses of at most 30 ms, and no message came twice or damaged. That run cannot count losses: outside Stet the kernel lost 187 of 479 messages to failed SYN cookies.

A third look sent bursts of 24 clients that write and close against a slow server with a backlog of 12, in three actors. Through 860 cuts and 96 restores no cut failed, and every message came once and whole.
