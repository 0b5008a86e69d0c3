# A download ended early, in good order

**How it showed.** After a move, slow readers got 36 of 40 MB and no error.

**Cause.** The ended `cat` had no reader on the new worker and was retired. The repeated request got its remembered exit code, 0.

**Fix.** A remembered exit code stands only for a change, and is `unavailable` for a read. An ended foreground command is not retired until a reader has come to its exit code or it has had none for a minute. The controller holds the command for a slow reader (streams-7).

**Cost.** Up to 255 more ended commands are kept for a minute. They count as running when the disk is short. The notes of a log gain a field that older workers ignore.

**Tests.** `TestARememberedExitCodeStandsOnlyForAChange`, `TestOutputThatIsAwaitedIsNotRetired` and `TestReadersAtRestLoseNothingToAMoveOrASuspension`; each fails without the fix. The case passes.

**Attempt to break it.** A second look followed each way in which a command is dropped before its reader is back: each ends in an error for a read. The case passes again, and so does the test of readers at rest on two busy cores.
