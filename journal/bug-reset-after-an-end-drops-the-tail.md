# A slow reader lost the end of a stream that had been closed in good order

Found by an independent tester of the clients.

**How it showed.** An actor that read a download at 12 to 30 kB/s through an egress node lost its last 200 kB, and got `ECONNRESET`. So did a gateway's client that was 95 s behind after a move.

**Cause.** The sender had closed, and the relay's socket still held its bytes and its end. A kernel forgets a closed socket after a minute, so the next keep-alive drew a reset. The relay took the socket's error for the stream's, and the other node then reset its side with bytes unsent.

**Fix.** If the end had arrived before the error, the stream ends in good order. The error counts only once the other node has passed everything on, so a half-open stream is still ended.
The kernel counts an end as one byte, which tells whether it came. `SO_ERROR` would too, but it takes the error, which the next worker needs to see.

**Only reasoned about.** Without keep-alives there would be no reset, but nothing would end a stream whose sender has gone while its reader stays silent.

**Left.** Once such a socket has its error, a restart of its worker resets the stream, for the counters then cannot tell how far it had come. A move at that time was not tried.

**Tests.** `TestAResetAfterAnOrderlyEndTakesNothingAway` failed without it. It and `TestASocketThatWasResetBeforeItWasTakenOverHasNoOrderlyEnd` also show that a reset without an end stays one.
