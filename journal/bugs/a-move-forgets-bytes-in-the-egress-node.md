# A move forgets the bytes in an egress node

**Found by** a model as tester of the exit code for lost last bytes.

**How it showed.** The end of a closed upload waited only in the egress node. The actor moved, and that node died. The server got about 550,000 of 900,000 bytes, and the actor exited with 0. Without the move it exited with 74.

**Cause.** A connection's record lacked how much the far end had at its last answer, so the next owner took all that the egress node held for answered.

**Fix.** The record has `Answered`, in moves, in cuts and at the holder. The holder's copy lags by up to 500 ms, which after a crash can only count too many bytes. A planned restart brings it up to date.

**The same mistake elsewhere.**
- Any byte from the far end counted as an answer, even a greeting that crossed the upload. The forwarder now marks a frame whose far end has yet to acknowledge bytes.
- A direct connection's first move counted from zero, whatever its socket had left to send. `Answered` begins that far below zero.
- A forwarder's own reset, as at a drain's deadline, looked like the far end's, which changes no code. It has a flag now.

Earlier releases pass over both flags.

**Tests.** `TestBytesThatWaitOnlyInAnEgressNodeAreNotLostUnnoticed` and `TestAnExitIsNoSuccessIfAForwarderGivesUpLastBytes`.

**A regression,** found by reading. A takeover forgot that the end had been confirmed, and so took a whole upload for owed until its next session. That confirmation now counts as an answer: `TestAnUploadWhoseEndHasArrivedIsNotOwedAfterATakeover`.

**Cost.** One `ioctl` in the forwarder for each reply, and at most two messages a second to the holder for each busy connection.
