# A checkpoint was given up before its stops had their longest limit

**Showed** once in `TestARandomFamilyKeepsItsMemory`, at a load of 150 to 400: a thread "did not stop in 202ms" until the checkpoint gave up.

**Cause.** The limit of a stop doubles with each that fails, up to 1.6 s. A checkpoint ended after 10 s and two cuts, however few attempts had fitted in them. On a starved host that was at 200 or 400 ms. The error named the cut's first slow stop, not its last.

**What a user met.** A requested checkpoint or a suspension failed, and said so. No actor stayed unsaved for it: the count of slow stops lasts until a cut succeeds, so the next went on from there, and a move always has the longest limit. A worker also raises itself and the actor for a pause, which a test's process does not.

**Fix.** A cut that someone has asked for is worth another while its stops were slow and their limit still grows. That ends after eight slow stops.

**Cost.** On such a host the call can take longer than 10 s.

**Not done.** An actor of which some thread always needs over 1.6 s to stop is not saved, and its error names that thread.

**Test.** `TestACheckpointIsNotGivenUpBeforeAStopHasHadItsLongestLimit` failed without it. The original failure was not reproduced, so that this was its cause rests on its message.

**Review** by someone who did not write it, by reading: the wait ends. A cut earns another only if it has raised the count of slow stops and that is under eight, and only a success lowers the count. So at most seven cuts of about 2 s follow, each with up to 1 s between. A held cut and a routine one earn none, and the caller's context ends any. No document promises a requested checkpoint a shorter time.
