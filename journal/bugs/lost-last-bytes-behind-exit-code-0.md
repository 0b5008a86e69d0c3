# Bytes that a program had sent and closed were lost behind exit code 0

**Found by** models as testers. There were three causes.

## A restored program wrote to a connection that was lost

An actor uploaded to a slow reader through hosts' deaths, and 3 of 144 uploads that it had closed without an error were reset. The guess was the 16 MiB that a cut saves of closed connections. That was wrong: in a repetition all 5 of 369 had begun in one epoch, and were closed in the next.

The egress node had judged them before the thaw, but the worker learnt of that only by a call after it. Meanwhile the program put its last megabyte into the empty buffers, and closed. The node now answers with its verdicts, and the worker resets before the thaw. Then 0 of 373 were lost, in 14 deaths.

`TestARestoredProgramCannotWriteToAConnectionThatIsLost` shows it.

## Nothing can deliver them

A direct connection dies with its host, and any other with its egress node. Each cut now names the closed outbound connections whose bytes it lacks. A restore from it, or the loss of a forwarder, gives an `unsent` event and turns a later exit code 0 into 74.

It is unknown whether they arrived between the cut and the death, so the code errs towards failure. Up to 128 bytes do not count, or the goodbye of TLS would fail jobs that have had their answers. A far end that itself resets, or takes nothing for 30 s, changes no code, as on any host.

`TestAnExitIsNoSuccessIfAFaultHasLostTheLastBytesOfAClosedConnection` and `TestLostLastBytesFollowTheirActorAndNoFork` show it, and `TestAnExitIsASuccessIfTheLastBytesHadLeftBeforeTheCut` is their control.

**Attempt to break it,** by another model as tester. Only the worker's socket was counted, so an upload that fitted into the egress node's was still lost behind code 0. Until its end is confirmed, all that a closed connection has sent since the far end last spoke counts now. The test is `TestBytesThatAForwarderHasTakenAreOwedUntilTheyAreAnsweredOrFlushed`.
It also killed the worker and the egress node together. I had excused a restored stream that the node did not know, as that may have ended well over two minutes before. It counts now: see the row "both die".

**Cost.** Each pause reads `sockstat`. If that counts a socket which nobody holds, the pause also walks the host's TCP table, which took `ss` about 3 ms for each family.

**Left,** and fixed since: [bytes that a handover leaves behind](a-handover-leaves-last-bytes-behind.md), and [a suspension after a forced drain](a-resumption-drops-saved-last-bytes.md).

## A restart in the second flush

After 30 s without the store, durable bytes were sent only after the exit's commit, and a restart of the worker then reset them. The first flush now outlasts the outage. The second remains for an actor whose leftover processes cannot be saved.

The row "the worker restarts after that" of `TestAReplyThatWasWrittenBeforeAnExitArrives` shows it.

## A far end that stops reading

A server that read nothing for 34 s after an actor's exit got 1.1 of 2.9 MB, with no fault and no mark. It was seen once, but it happens every time: the exit gives up after 30 s, and then counted only the connections whose forwarder was out of reach.
"As on any host" above was wrong. Linux goes on probing a closed socket's full window for well over a minute.

Whatever is still waiting when the exit gives up is now marked, direct or relayed. Waiting as long as Linux was rejected: a job that has abandoned a stalled upload would hold its exit, and a drain, for minutes.
`TestAnExitIsNoSuccessIfItsFarEndStopsReading` failed before for both kinds.

## Up to 128 bytes

The allowance for a goodbye also hid a whole short message, as from `echo pay 5 | nc`. Only TLS and HTTP/2 say goodbye, and there the far end has always spoken first. So the allowance now needs a byte from the far end.
A second design was built beside it, which excuses only a record with the header and length of `close_notify`. It is stricter, but marks HTTP/2's `GOAWAY`, and any goodbye on a direct socket, whose bytes the worker never sees. It was not taken.
A short last message that nobody answers, to a far end that has spoken before, still passes for a goodbye. The manual says so.

`TestAShortLastMessageCountsUnlessItMayBeAGoodbye` shows it. Its first draft dropped packets at the far end, and the message was acknowledged all the same, probably by the local cluster's way out. A guess that Go's MPTCP listeners were the cause was wrong. The program now sends with a time to live of 1.
