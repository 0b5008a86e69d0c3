# A slow reader lost the end of a stream that had been closed in good order

Found by an independent tester of the clients.

**How it showed.** An actor that read a download at 12 to 30 kB/s through an egress node lost its last 200 kB, and got `ECONNRESET`. So did a gateway's client that was 95 s behind after a move.

**Cause.** The sender had closed, and the relay's socket still held its bytes and its end. A kernel forgets a closed socket after a minute, so the next keep-alive drew a reset. The relay took the socket's error for the stream's, and the other node then reset its side with bytes unsent.

**Fix.** If the end had arrived before the error, the stream ends in good order. The error counts only once the other node has passed everything on, so a half-open stream is still ended.
The kernel counts an end as one byte, which tells whether it came. `SO_ERROR` would too, but it takes the error, which the next worker needs to see.

That was not enough, as the fix's author found: a move after the reset still cut 8 of 9 streams. So a worker's socket towards its actor has keep-alives only once its last byte has been passed on.
Streams that were 95 s behind then came whole through a second move, and through a restart of the worker.

**Later.** A forwarded connection keeps the keep-alives that its program chose. If one had drawn a reset, a restart of the forwarding worker reset the stream, because the new process took any pending error for a reset without an end.
It has no earlier count to compare with, but a peek behind the last byte tells: it gives 0 and leaves the error only if the end came first. `TestARestartKeepsTheEndOfAForwardedStreamThatWasResetLater` failed without that.

**Tests.** `TestAResetAfterAnOrderlyEndTakesNothingAway` and `TestAnActorsSocketIsProbedOnlyOnceItsLastByteIsSafe` failed without it. The first and `TestASocketThatWasResetBeforeItWasTakenOverHasNoOrderlyEnd` also show that a reset without an end stays one.

**Attempt to break it,** by an independent tester. It held, and the three first cases pass. 160 streams of up to 3 MB, in both directions through a gateway and an egress node, had readers that were 115 s behind.
They met an early move, a late move, a late restart of the worker, or durable replies. Each that was closed in good order came whole, and none that was reset without an end ended in good order. That also held for 360 resets around moves.
