# history-2: the next `exec` of a session ran nothing, and exited with 0

**Found by** an independent tester who checked a record of clients' calls against the promises.

**How it showed.** The actor moved, or was suspended, while `exec --session S` was writing its last output. The next `exec --session S` with the same command got the old exit code and no output. By the code, a reader that was a minute behind did the same, and so did the Go client's `RunCommand` with an ID, at a suspension.

**Cause.** The client said `done` once, to an instance that had left, and ignored the outcome.

**Fix.** The worker answers `done` with `freed`. Without that answer the client attaches again and repeats it. If it cannot, it warns that the name may be taken. `RunCommand` waits for the resumption and removes its command then.

**Not done.** The worker cannot take "the exit code was sent" for "it arrived": a caller that died in between must get that command again, not a second run.

**Cost.** New fields in the protocol, which earlier releases pass over: with an earlier client or worker the bug stays. An `exec --session` that has all its output still waits until a suspended actor is resumed.

**Test.** `TestASessionIsFreedThoughItsActorLeavesBeforeTheExitCodeIsRead` fails without the fix.

**Attempt to break it,** by an independent tester. The first case passed with a move, a restart, a suspension and a rest of a minute. Four slow readers reused their sessions 965 times through 54 such events: each command ran once, gave its exact output and code, and left nothing behind. `RunCommand` waited out a suspension of six seconds and freed its ID, and returned when its actor had exited. Clients, controllers and workers of 3e6ac60 worked with new ones in all eight mixes. It held.
