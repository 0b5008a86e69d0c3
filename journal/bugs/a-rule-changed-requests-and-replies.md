# A rule changed requests and replies

**Found by** three testers of 13a1cdef.

| How it showed | Cause |
|---|---|
| `%2F` beside a bar became `/`; `X-Forwarded-*` and trailers vanished | `ReverseProxy` rewrites by design |
| A request was sent twice; GOAWAY failed POSTs; a host that had moved gave 502 for good | The transport had a pool, and repeated and redialled |
| One in a hundred of gRPC's errors became `Internal` | A flush raced with the handler's end |
| Pings were answered for a hung server; an idle actor never slept | The actor's connection did not depend on the server's |
| A cut-off reply or upgrade ended in good order | Nothing passed on how a side had ended |
| After a 403 the next POST was dropped; an early 413 became a reset | The body was left unread |
| Redis under TLS got `HTTP/1.1 400` | Everything without ALPN was taken for HTTP |

**Fix.** [One connection for one](../faithful-proxy.md), whose bytes are copied.

**Tests.** `TestARuleChangesNothingButItsHeader`, and the others in `faithful_test.go`. `TestTheServersConnectionEndsWithTheActors` has lost its check of the share of requests, which no longer exists.
