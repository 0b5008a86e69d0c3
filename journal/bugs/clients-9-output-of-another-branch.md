# clients-9: after a roll forward, a result held output of the branch that was left

Found by an independent tester of the clients.

**How it showed.** A command printed `base` (label A) and `BBBB` (label B). After a rollback to A it printed `wrong branch`, which a handle read. After a rollback to B the result was `base\nwrong`, with no warning.

**Cause.** A reader whose output differs went back to where the first epoch after its own began, and kept its bytes before that. Those are the log's only if the log comes from the reader's epoch, or if that epoch came from the log, as in a failover.

**Fix.** If a rollback has come since the cursor's epoch, and the log has no note of that epoch, the reader goes back to the beginning. It is in the worker, so it serves every client.

**Cost.** A plain rollback to a generation of an earlier epoch also repeats all output after its warning, if the command does not write the same again. A cursor has no room for the place where its epoch began, since 3e6ac60 refuses a longer one.

**Test.** `TestAReaderKeepsNothingOfABranchThatARollForwardHasLeft` fails without it.

**Attempt to break it,** by an independent tester. The case passes. In 206 random histories of both outputs, with rollbacks to any label and pauses, every result equalled a fresh reading. It rests on the head's losses, which [could forget a rollback](a-forgotten-rollback.md).
