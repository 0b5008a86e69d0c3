# An interrupted copy overwrote a later one

**Found by** a tester of 8923e9d7. Ctrl-C ended `stet cp` while it renamed into 3,000 directories. A later copy of one file succeeded, and up to 75 s later that file had the first copy's contents.

**Cause.** The command line left at once, and the renames went on in the actor. In release 7 a hangup stopped them after a minute, half done. Since [they ignore that](restart-leaves-half-a-copy.md), they go on to their end.

**Fix.** An interrupt calls a copy off only until the script that renames is sent. From then on `cp` says so, waits, and reports the copy's own result. So when it has ended, the copy has changed nothing or is over.

**Left open.** A `cp` that is killed, interrupted twice or cut off cannot wait. To have the worker hold back later commands was weighed and not built: a stalled `mv` of the actor's would block them all,
a reader that is only reconnecting looks like one that has gone, and a start that waits can outlast its own caller, which is this bug again. `killed-copy-overwrites-a-later-one.sh` shows it.

**Cost.** A late interrupt waits for the renames and the checkpoint.

**Test.** `TestAnInterruptedCopyDoesNotEndBeforeItsRenames`.

A second tester found that a hangup still ended a copy into an actor at once. It now counts as an interrupt, as it did for a copy out of one.
