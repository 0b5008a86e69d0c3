# A failover in a warm build crashed the leader

**Found by.** A tester of 13a1cdef.

**How it showed.** The worker of a `--warm` build died during the start command, or its tenant rolled the build's actor back. The leader ended with a nil pointer.

**Cause.** The build calls `Fork` from its own goroutine, whose context had no `request.Start`. So every old loss counted as one within the call, and the report of that called a nil function. Nothing recovered a panic in that goroutine, and any leader would take up a build that had ended the last.

**Fix.** That call has a start of its own, and `Reconnect` is never nil. A panic in a build, in its pipes, in the collection of builds or in a batch is an error of that work alone. One in a call is answered with `internal`, which clients do not repeat. For what cannot be recovered, such as a lack of memory, a leader counts itself in the record before it begins an inherited build; a further step resets the count, and the fifth death in one step fails the build.

**Cost.** One more swap of the record for each leader that inherits a build. An innocent build also fails if five leaders die in one of its steps.

**Test.** `TestAWarmBuildOutlivesAFailoverInItsStart`, `TestABuildUnderWhichLeadersKeepDyingIsGivenUp`, `TestAPanicAtEitherEndOfAPipeIsAnError`, `TestAPanicFailsOnlyItsBatch`, `TestACallThatPanicsGetsAFinalError`.
