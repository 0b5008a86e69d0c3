# `TestAClosedOutputHangsUpOnlyAnUnnamedCommand` failed by chance

**How it showed.** Once, at a load of 150, the shell's trap on SIGHUP never wrote its file.

**Cause.** `dash` prints "Hangup" for its child before it runs a trap. A hang-up also closes the command's streams, as the manual says, so a shell that is late dies of SIGPIPE first.
Without Stet, with the shell stopped until its pipes were closed, it died so; with its errors sent to `/dev/null` it ran the trap.

**Fix.** The test's shell sends its errors there. The test still requires the trap to run. The manual names the SIGPIPE.
Keeping the streams open for a while was not built: it would only narrow the race.

Someone who did not write it read the change: the test asserts all that it did, and only a SIGHUP makes the file.
