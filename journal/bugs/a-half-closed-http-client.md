# An HTTP client that half-closes gets 502 (open)

**Found by** an independent tester of the clients.

**How it shows.** A client sends a request to an actor's URL and shuts down its sending side, as `nc -N` does. It gets 502 with `Stet-Delivered: maybe`, which is true. Raw TCP passes a half close on.

**Cause.** The gateway takes the end of a client's bytes for its leaving, as Go's HTTP server does, and closes the line to the actor.

**Not built.** Passing the half close on. Nothing tells it from a full close, so each request whose client has left would keep its line until the actor answers, and keep that actor awake.

A second reading of the gateway found another cost. A request that is held during a move or a failover is dropped when its client leaves. It would then be delivered, beside the client's own repetition. Nothing was built or run.

**Test.** `half-closed-http-client.sh` is expected to fail.
