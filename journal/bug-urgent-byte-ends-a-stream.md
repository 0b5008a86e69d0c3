# After an urgent byte, a relayed stream dropped all the rest

Found by an independent tester of the clients.

**How it showed.** An actor sent one byte with `MSG_OOB` through the gateway or an egress node, as FTP's `ABOR` and telnet do. Nothing after it arrived, and the far end got an orderly end.

**Cause.** The worker's socket lacked `SO_OOBINLINE`, so `SIOCINQ` ended at the urgent byte. Only sockets that were forwarded got it, and only after their counters were read.

**Fix.** Each socket of a relay gets the option before it is first counted, also one that an earlier worker has left. The fix's author found two more of the kind by reading:
the gateway dropped a client's urgent byte, and a discard that begins at one fails with `EAGAIN` if any signal is pending. It is now repeated; no test provokes that.

**Left.** The byte arrives in its place as an ordinary one, for the stream has no frame for urgency. A peek ends at it, so the bytes behind wait until those before are acknowledged.
Of two urgent bytes that begin a stream before the worker has accepted it, the kernel can drop the first.

**Tests.** `TestUrgentBytesAreRelayedInTheirPlace`, `TestAnUrgentByteMayComeBeforeItsSocketIsTakenOver` and `TestAClientsUrgentByteIsReadWithTheOthers` failed without it.
