# An HTTP client that half-closes got 502

**Found by** an independent tester of the clients, a model.

**How it showed.** A client sends a request to an actor's URL and shuts down its sending side, as `nc -N` does. It got 502 with `Stet-Delivered: maybe`.

**Cause.** Go's HTTP server takes the end of a client's bytes for its leaving, and the gateway then closed the line to the actor.

Two earlier readings held that nothing tells a half close from a full one. That is wrong: a closed socket answers any byte with a reset.

| Option | |
|---|---|
| Ignore the end | A request whose client has left keeps its actor awake, and one that is held during a failover is delivered beside the client's repetition. Not built |
| Always pass the end on | The same for held requests. Node's and Go's servers also give up a request at its end. Not built |
| Keepalives | A closed socket answers those for a minute. Not built |
| Send `100 Continue` | Not allowed in HTTP/1.0, and `nc` would show it. Not built |
| **Send the reply's first byte early** | It is always `H`, or under TLS a record's type. The next write leaves it out, so the client gets the same bytes as ever |

Once the reply has begun, its next byte is unknown. Then the end is passed on, so the actor sees what it would without a gateway, and its next bytes find out whether the client is there.
If the actor ignores the end and is silent, keepalives should end the line after about 75 s, where a timer took 60 s. I did not time that.

**Tests.** `leaving_test.go`, in HTTP/1.0 and 1.1 and under TLS 1.2 and 1.3. The script that had shown the bug passed on a local cluster.
