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
