# check-17: an actor learnt of a client's reset two minutes late

Found by [the promise check](../promise-check.md), with seed 11603.

**How it showed.** A client reset its connection as the actor's worker restarted. The actor had not seen the end a minute later.

**Cause.** The gateway sent its reset once, into a tunnel that was closing, or not at all if it had none just then. The next worker found the socket, and waited 2 minutes for a gateway that had forgotten the stream. A move had the same gap.

**Fix.** A worker answers a reset with its own, as it did in 3e6ac60. A gateway that has not heard that within 200 ms takes the stream up again, wherever the actor then is, and repeats the reset. The client's side ends at once, as before.

**Cost.** One more handshake for a reset whose answer is late, three at most.

**If the gateway itself ends** before the worker is back, the wait of two minutes remained. A shorter wait would reset connections whose gateway is only slow to hear of a move, and workers need not be able to reach gateways.
So each gateway's process now tells the leader every second that it lives, also while it is stopping. A worker whose connection has waited 4 to 8 s asks, and resets it if that process has been silent for 10 s.
A leader that is younger than that does not answer. `TestAnActorSoonHearsOfAGatewayThatHasEndedDuringItsMove` shows it.

**Test.** Both cases of `TestAWorkerThatRestartsHearsOfAClientsReset` fail without the fix. Its worker is a stand-in.

**Attempt to break it,** by an independent tester. It held. Clients reset 300 connections, one every 25 ms, during three restarts of the worker and two moves. The actor had seen each reset by the end of the fault.
