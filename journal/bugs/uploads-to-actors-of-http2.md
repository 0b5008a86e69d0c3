# Uploads to actors of HTTP/2 were lost, or read as requests

Found by a model as tester, with no fault.

| It showed as | Cause |
|---|---|
| A Node server answered 202 and read on. It got 131 kB of 4 MB, and the client saw no error. | The proxy closes a reply at its end, and Go's transport then resets the stream. |
| After an early 401, the rest of an HTTP/1.1 body ran as the connection's next request. | The transport closes a request's body, which the gateway did by expiring the connection's reads. `net/http` ignores that error when it skips the rest of a body. |

Only requests towards HTTP/1 had an `upload`, which outlives the reply and ends the client's connection if it fails. Now both protocols have one. The transport reads it through a pipe, so nothing interrupts the client's connection any more.
A connection of HTTP/1 goes back to the server only once its body has been read to the end. That closed a third way in: a malformed chunk in a request that the gateway itself refused.

An actor that ends its stream in both directions has said that it needs no more (RFC 9113, 8.1), and so has one that sends a status of gRPC. The client's stream then ends in good order, as it would without a gateway.
My first plan failed every undelivered upload behind a status below 300. That would have dropped gRPC's `UNIMPLEMENTED`, and failed small posts to a Go server that ignores their bodies, by a race. I also hoped to read the reset's code in `WroteRequest`, but the transport hides it while it waits for the body.

Tests: `TestAnActorThatAnswersFirstGetsTheWholeUploadInEachPairOfProtocols`, `TestNoPartOfABodyIsTakenForARequest`, `TestAnUploadFailsIfItsActorOfHTTP2IsLostAfterTheReply` and `TestAClientWhoseUploadTheGatewayRefusesLosesItsConnection`. Each fails without the fix.

Cost: one more copy of each upload towards HTTP/2, and a new connection after a refusal of an upload. Neither was timed.

## Attempt to break it, by a model that had not written it

A slow Node actor still lost the last 64 kB. Its connection counted as idle once the last frame was written, and Node drops unread data at a connection's end. After an upload the gateway now sends GOAWAY, and leaves the end to the actor. The test is `TestAnActorOfHTTP2IsLeftToEndAConnectionThatHasCarriedAnUpload`.

**The fix made one case worse, and that is open.** In a two-way stream that is not gRPC, a client may wait for the reply's end before it ends its own side. It now waits 31 s and is reset, as it already was with an actor of HTTP/1. Go's server cannot end a reply and read on. Ending the reply early would drop a pausing client's upload in silence, which was the worse bug. A cure needs an HTTP/2 server that can half-close a stream.
