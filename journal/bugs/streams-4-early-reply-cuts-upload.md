# streams-4: the gateway dropped the rest of an upload after an early reply

**How it showed.** A server answered 202 and read on. The client sent 100,000 bytes, and the actor got 20,000.

**Cause.** `http.Transport` closes a connection 50 ms after the reply has ended if the request is still being written, and the handler returned then too.

**Fix.** The gateway keeps its own tunnels (`line.go`) and writes each request itself, and its handler stays until the upload is through (`upload.go`).
The server writes a reply's last chunk only when the handler returns, and a client may wait for that before it sends more. So if the upload stands still for a second,
the gateway writes that chunk itself, and closes the connection after the upload. HTTP/2 has no such way: after 30 s of silence the stream fails.
If the actor stops reading, a client that had a success loses its connection. An upload that breaks off resets the actor.

**What failed.** Putting off the transport's `Close` has no sound end: its last flush comes after the only hook. `Connection: close` on an early reply was dropped
because clients may then stop sending. The first version left the closing to the server's panic handler, which first reads up to 256 KiB more; the test of a dropped upload showed that.

**Cost.** The end of an early reply of unknown length can come a second late. An HTTP/2 client that keeps its upload open and silent after a success gets an error 30 s later.

**Test.** `TestAnUploadGoesOnAfterTheReply`, `TestAnUploadByHTTP2GoesOnAfterTheReply`, `TestAClientLosesItsConnectionIfTheRestOfItsUploadIsDropped` and
`TestAnUploadThatBreaksOffResetsTheActor` in `internal/control/gateway` fail on 3e6ac60. The case `early-reply-cuts-upload` passes.

Two items of streams-18 went with it: bytes sent before a 101 (`TestAnUpgradeKeepsTheBytesThatCameBeforeItsReply`), and a `%2F` beside a raw `|` (`TestAPathArrivesWithItsEscapes`).

**Attempt to break it.** A second look ran curl (HTTP/1.0, 1.1 and 2), Node and Python against a sloppy server, directly, through the gateway and through that of 3e6ac60. It found these, and each fix has a test that failed before it:

- Curl sends `Expect: 100-continue` with a large body. Go's server then added `Connection: close` to an early 202, so curl stopped sending and exited with 0. The gateway now hides the body's type from the server.
- The client got two 100s, which made Node's usual handler write twice. The gateway now sends one and drops the actor's.
- In HTTP/2 curl stalled once it had the whole length of an early reply. Such a reply now has no length.
- A refusal or a 502 in mid-upload closed the connection without saying so, and Python's next request failed.
- **One client got another's reply.** A line could be taken before its goroutine had seen surplus bytes, which was new. And, as in 3e6ac60, a line was reused after a body for `HEAD`, 204 or 304, and after a refused body that the server had not read. Each such request now costs a new tunnel.

1,321 uploads with early and late replies through ten moves, beside clients that left, all had their own replies, the 716 early ones arrived whole, and the gateway ended with 23 goroutines where it began with 21.
A surplus that came only after the next request had left still reached that request, and nothing tells it from a reply. So a line now serves one client's connection, and behind a proxy one `X-Forwarded-For` and `Forwarded` (`TestALateSurplusReachesNoOtherClient`, which failed before).
That costs a tunnel, with its handshake, for each client's connection. A line is closed with its client. For servers that take one connection at a time, a new line that is unanswered for 50 ms closes the idle ones to its port (`TestAnIdleLineServesItsSenderUntilThatGoesOrAnotherWaits`).
A client can still get the surplus of its own request, as it would without a gateway.
A server that answers 200 and closes without reading a large body now gives curl an error, since its upload was dropped.

A third look sent uploads with curl in HTTP/1.0 and 1.1, and 1,600 mixed requests on eight kept connections, half with `Expect`. No reply was wrong.
Nine requests failed openly on a connection that had closed, in the run whose server refused bodies without reading them or announcing a close. Without such refusals none failed.
Curl in HTTP/1.0 with `Expect` gets no 100, and its body did not arrive after an early 202.

**A tunnel for each client used up the gateway's ports.** The gateway closed five tunnels of six first, and each then kept its port for a minute. So some 570 new clients a second would leave none for a worker, whichever actor they were for.
With a range of 3,000 ports, requests stood still for 52 s. A caller now leaves the closing to the node that it has called, for up to 5 s; that also holds for a worker's calls to egress nodes.
In the same run the longest request then took 66 ms, and the gateway kept no port. Descriptors and memory came back to where they were. `TestACallerKeepsNoPortOnceItsStreamHasEnded` failed before.
A reset in place of the close would be simpler, but could lose the last frame, and with it an orderly end.

Someone who did not write that sent 200 new clients through this gateway to a worker of 3e6ac60, of which 25 left in the middle of a download. Each whole reply was exact. The gateway kept no port for the worker, and a second later had at most two descriptors more than before.
A gateway of 3e6ac60 served the same through this worker, and kept 37 ports, so the cure needs the caller upgraded. By reading, a peer that never closes costs a descriptor for 5 s. `TestACallerKeepsNoPortOnceItsStreamHasEnded` passed 100 times on a busy machine.
