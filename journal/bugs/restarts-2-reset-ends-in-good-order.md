# restarts-2: the gateway turned a reset into an orderly end

**How it showed.** A client reset its raw connection in mid-upload while the actor was sending. In about two tries of three the actor read a clean end.

**Cause.** The kernel gives a socket's error once. If the copy that wrote took it, the copy that read got an end of file and passed on a half close.
There were three copies of that loop: for raw TCP, for other upgrades (inside `ReverseProxy`), and in the local hub.
Besides, `Abort` of a `Pipe` marked an orderly end, which its session could send before it noticed the reset.

**Fix.** `tunnel.Socket` notes, under a lock that it holds for each non-blocking write, the first error that a write took, and `Read` believes an end of file only if
there was none, or `EPIPE`, which Linux gives for a reset after the peer's end. All three loops are now `tunnel.Join`. The hub's own stack gives its error once too, so its
reads look at the endpoint's state. A pipe that is reset gets no orderly end. The relay and the egress node have no such loop, and already guard their sockets.

**Cost.** The hub no longer uses `splice`.

**Test.** `TestAResetArrivesAsOneAlthoughTheOtherSideIsSending` in `internal/control/gateway` fails on 3e6ac60. `TestASocketReportsAResetThatAWriteHasMetFirst` and
`TestAPipeThatIsResetGetsNoOrderlyEnd` force the two orders. The case `reset-ends-in-good-order` passes: 60 resets of 60.

**Attempt to break it.** A second look read `Join` and `Socket`, reran the case, and ran the gateway's tests eight times on two loaded cores and twice with the race detector. It found nothing.
