# An exit gave up on an egress node that was out of reach, and was a success

**Found by** a model as tester. A durable actor closed an upload and exited while its egress node was cut off for over 30 s. The server got 1.1 of 8.2 MB, and the code was 0.

**Cause.** A durable connection never takes its egress node for lost, and the exit's wait took the standstill for a far end that reads nothing.

**Fix.** At the end of that wait, closed connections without a session count as lost.

**Test.** `TestAnExitIsNoSuccessIfItsEgressNodeStaysOutOfReach`.
