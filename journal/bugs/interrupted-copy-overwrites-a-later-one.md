# An interrupted copy overwrote a later one

**Found by** a tester of 8923e9d7. Ctrl-C ended `stet cp` while it renamed into 3,000 directories. A later copy of one file succeeded, and up to 75 s later that file had the first copy's contents.

**Cause.** The command line left at once, and the renames went on in the actor. In release 7 a hangup stopped them after a minute, half done. Since [they ignore that](restart-leaves-half-a-copy.md), they go on to their end.

**Fix.** An interrupt calls a copy off only until the script that renames is sent. From then on `cp` says so, waits, and reports the copy's own result. So when it has ended, the copy has changed nothing or is over.

**Cost.** A late interrupt waits for the renames and the checkpoint.

**Test.** `TestAnInterruptedCopyDoesNotEndBeforeItsRenames`.

A second tester found that a hangup still ended a copy into an actor at once. It now counts as an interrupt, as it did for a copy out of one.

## A caller that cannot wait

A `cp` that is killed, interrupted twice or cut off leaves its renames behind. Before the worker starts another command or file call, it now makes those itself, for each copy that has begun them and has no reader. The copy's own `mv` then finds no source, which its script takes for success.

| Option | Why not |
|---|---|
| Hold later commands back until the copy ends | A stalled `mv` of the actor's would block them all |
| Kill the copy, and finish it | A reader that is only reconnecting looks like one that has gone, and would get an error |

A tester then held the actor's `tar` back: a copy that had not begun was left alone, and renamed later. Such a one is now killed and discarded, if its input has ended. The script renames nothing before that end, so an upload whose reader is only reconnecting is left alone.

**Cost.** A copy whose reader reconnects between the end of its input and its first rename fails, if another command starts just then. While a copy has all its input and no reader, each start waits for one more short process.

Every copy now also waits for the end of its input. Three pairs of runs on an overloaded machine could not tell what that costs: 0.8 to 1.3 s before and 1.0 to 1.5 s after for one file, and 2.8 to 4.5 s against 3.9 to 5.2 s for 300 directories.

**Limit.** A connection that is silently cut counts as a reader until it times out. Writes by the actor's program are ordered against no copy.

**Tests.** `TestACopyWhoseCallerIsKilledOverwritesNoLaterWrite` and `TestACopyWhoseCallerIsKilledBeforeItsRenamesIsCalledOff`.
