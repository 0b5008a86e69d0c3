# history-1 and history-3: commands were removed after their actor's last cut

**Found by** an independent tester who checked a record of clients' calls against the promises.

**How it showed.** A `RemoveCommand` during a suspension succeeded, and the command was back after the resumption (history-1).
And with no fault at all, a worker ended a healthy actor and lost its unsaved work: `stet exec a -- cmd | less`, a suspension and a resumption were enough (history-3). Release 3e6ac60 has that too.

**Cause.** Removing a command that has ended needs nothing of the stopped actor, so nothing refused it after the last cut, or even after the instance's end.
By then the log's path could be the next instance's. That one later missed the file, took it for output that it could not keep, and ended.

**Fix.** A removal waits while the last cut is open, and fails as `unavailable` once the instance has ended, so it is repeated at the next. A set that has ended changes no file.

**Cost.** A removal waits for a move, like other calls.

**Tests.** `TestARemovalAfterTheLastCutStandsOnlyIfThatIsCalledOff` and `TestASetThatHasEndedTouchesNoFiles` fail without the fix.

**Attempt to break it,** by an independent tester. Both first cases passed, history-3 also with a rollback, with two moves and without a session. Four callers reused their sessions 965 times through 54 moves, suspensions and kills of the worker's process, and no loss was recorded. It held.
