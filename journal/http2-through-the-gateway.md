# HTTP/2 through the gateway

**Problem.** A gRPC server in an actor could be reached only through `CONNECT`. The gateway took HTTP/2 only under TLS, and always spoke HTTP/1.1 to the actor.

**Which protocol a port speaks** is the design question, as programs are unmodified. The options were weighed by reading, and only the last was built.

| Option | Against it |
|---|---|
| The user declares it, as on Cloud Run | The default stays wrong, and every client needs the option |
| Offer HTTP/2 to every port once | Each ordinary server logs a bad request, and one that takes a single connection loses it |
| Always use the client's protocol | Browsers choose HTTP/2 under TLS, and most servers behind have only HTTP/1 |
| **Offer it only with a reason** | The reasons are gRPC's content type, a client that chose HTTP/2 without TLS, and a port that has answered HTTP/1.1 with a frame |

No request leaves before the server's settings have come, so falling back repeats nothing. In the other direction a server that answers with a frame has refused the preface, and so has seen no request.
The gateway keeps the first 64 KiB of a body until the port has spoken, and sends it again in HTTP/2. Go's own server, with HTTP/1 turned off, hangs up without a frame (by reading), so it is reached only by clients of HTTP/2.

One client's streams share a connection, which is an ordinary tunnel: it follows moves and failovers by the same rule, and closes after 1.5 s without a stream, so that the actor can sleep.
A stream whose client stalls holds 512 KiB if its actor has a place for a backlog, and otherwise 64 KiB. Go's default is 4 MiB.

Three traps, all found by reading:

- The proxy's flush timer could split a reply without a body into two frames, and gRPC takes a status only from the frame that ends the stream.
- Go's transport hands interim replies straight to the proxy, past the rules for cookies.
- Closing an HTTP/1 request's body waits for its client, which may be waiting for the reply.

**Tests.** `http2_test.go`, and end to end the real gRPC client for Go against Node's `http2`: a stream in both directions through a move, with the flag through a death, and its trailers.
