# After an urgent byte, a relayed stream dropped all the rest

Found by an independent tester of the clients.

**How it showed.** An actor sent one byte with `MSG_OOB` through the gateway or an egress node, as FTP's `ABOR` and telnet do. Nothing after it arrived, and the far end got an orderly end.

**Cause.** The worker's socket lacked `SO_OOBINLINE`, so `SIOCINQ` ended at the urgent byte. Only sockets that were forwarded got it, and only after their counters were read.

**Fix.** Each socket of a relay gets the option before it is first counted, also one that an earlier worker has left. The fix's author found two more of the kind by reading:
the gateway dropped a client's urgent byte, and a discard that begins at one fails with `EAGAIN` if any signal is pending. It is now repeated; no test provokes that.

**Left.** The byte arrives in its place as an ordinary one, for the stream has no frame for urgency. A peek ends at it, so the bytes behind wait until those before are acknowledged.

**Later.** Of two urgent bytes that began a stream before the worker had set the option, the kernel dropped the first. The worker's listener now has the option, and so has each socket that it dials into an actor, which had the same gap.
`TestAnInterceptedConnectionKeepsUrgentBytesFromItsStart` and `TestADialledConnectionKeepsUrgentBytesFromItsStart` failed without that.

**Tests.** `TestUrgentBytesAreRelayedInTheirPlace`, `TestAnUrgentByteMayComeBeforeItsSocketIsTakenOver` and `TestAClientsUrgentByteIsReadWithTheOthers` failed without it.

**Attempt to break it,** by an independent tester. Streams with up to 39 urgent bytes went both ways through a gateway and an egress node, to prompt and late readers, and through moves, restarts and durable replies. All that an actor sent came whole.
Towards an actor, the hub of a local cluster dropped each urgent byte, in 48 of 48 streams. Its sockets now have the option too, and all of a further run came whole. `TestTheHubReadsAnUrgentByteWithTheOthers` failed without that.

**A signal at an urgent byte.** One that was pending just as the gateway or the hub began such a read held that stream until its next packet: the read fails with `EAGAIN`, and Go then waits for an edge.
5,000 runs of each test had not shown it. `TestASignalHoldsUpNoUrgentByte` does, by sending signals all the while. `tunnel.Socket` now polls before it waits, which costs one call for each wait.
