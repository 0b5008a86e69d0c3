# A thread that needs over 1.6 s to stop keeps its actor unsaved

It was a known issue without a test.

**Cause.** The threads that have stopped wait for the others, so a stop's limit ends at 1.6 s.

**Fix.** Once the limit is that long, the threads that were late are stopped first, and get 10 s while all the others run. The tree is then listed again and stopped as usual.

**Cost.** Commands' input and output wait for that time, and a checkpoint of an actor with a thread that never stops fails 10 s later.

**Open.** A thread that needs over 11.6 s every time. One in the middle of the kernel has no state that could be saved, and a longer wait would hold up its commands for as long. `TestKnownAThreadThatIsVeryLateIsNotSaved` shows it.

**Test.** `TestAThreadThatIsLaterThanTheLongestLimitIsSaved` fails without the fix.

**Attempt to break it,** by an independent tester, by reading and by 12 runs of its test: nothing was found.
