# clients-3: the newest ended command was dropped, and 255 older ones kept

Found by an independent tester of the clients.

**How it showed.** Beside 256 ended background commands, one that somebody had looked at while it ran lost its exit code as soon as any other command ended.

**Cause.** Commands that had been read went first, and one counted as read if a reader had had all of its output, also without the exit code.

**Fix.** Only a command in the foreground whose exit code has been delivered goes first. All others go by their age.

**Cost.** A background command that has been read to its end now outlasts older ones that have not.

**Test.** `TestALookAtARunningCommandDoesNotCostItsExitCode` fails without it.

**Attempt to break it,** by an independent tester. The case passes, and reading the change gave no lead.
