# fidelity-9: a server whose backlog overflows was never saved

**Cause.** A client whose handshake the listener has dropped can write, and those bytes are in no accept queue.

**Fix.** They are read from the client's send queue, and count only if nothing had been acknowledged afterwards. A restore puts all waiting clients in the queue, as it already did.

**Cost.** One operation in repair mode for each such client, in the pause.

**Left.** Over 4,096 waiting clients of one port are still refused. A client that was closed before it got into the queue has no descriptor, and is lost, as before.

**Test.** `TestScenes/inet/unqueued` failed on 3e6ac60. It overflows the backlog with `TCP_DEFER_ACCEPT`; a filter on the listener was tried first, and an actor may not attach one. `overloaded-server-unsaved.sh` passes.
