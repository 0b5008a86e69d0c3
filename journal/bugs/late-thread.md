# A thread that needs over 1.6 s to stop keeps its actor unsaved

It was a known issue without a test.

**Cause.** The threads that have stopped wait for the others, so a stop's limit ends at 1.6 s.

**Fix.** Once the limit is that long, the threads that were late are stopped first, and get 10 s while all the others run. The tree is then listed again and stopped as usual.

**A longer wait.** Ten seconds left a thread that needs more every time unsaved for ever. The wait now doubles with each failure, to 160 s. That was not done before because commands waited as long. The stop now gives up the tree's token and opens the streams while it waits, so commands, their input and alarms go on.
Only a program's own attach still waits, since it would be refused for a thread that the stop has. A late thread that has stopped is let go after 10 s if others are still out, and the worker does not run in the real-time class for the longer waits.

Keeping the interrupt pending from one checkpoint to the next would need no limit. It was only reasoned about: the thread would then stand still until the next attempt, which after failures can be far off.

**Defined.** A thread that is in one uninterruptible call for over 160 s at every attempt. Its state is on the kernel's stack, where nothing can save it, and the kernel itself calls such a task hung after 120 s.
A longer wait would only keep a move or a requested checkpoint from its answer for longer. `TestACheckpointIsNotGivenUpBeforeAStopHasHadItsLongestLimit` shows the refusal by name, and the cut that works once the thread is back.

**Test.** `TestAThreadThatIsLaterThanTheLongestLimitIsSaved` fails without the fix. `TestEachCheckpointWaitsLongerForAVeryLateThread` has the known test's 15 s, and gives it a second checkpoint. `TestACommandRunsWhileACutWaitsForALateThread` covers the cost.

**Attempt to break it,** by an independent tester, by reading and by 12 runs of its test: nothing was found.
