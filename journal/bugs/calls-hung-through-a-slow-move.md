# Calls hung through a slow move

**Found** by a tester of 13a1cdef.

**Seen.** During a drain on a slow store, `exec`, `cp`, `logs` and `events` hung for minutes without an error, although the actor ran and served its ports.

**Cause.** The leader made calls wait for as long as an actor was `moving`, unless its worker lacked the store altogether. Its limit of 75 s held only while it knew of a reason for the delay, and a move that advances has none.

**Fix.** Calls go to the source throughout a move, as they always did during a suspension. That includes checkpoints, forks and updates. One that meets the last cut is sent back, and finds the target. A call that waits for work which is not its own ends after 75 s with a message, reason or not. Only a call's own work, and a reader that is attached already, may take longer.

**Cost.** A call that meets the end of a move is repeated after up to 0.1 s, where the leader used to answer at once. One that waits for a start which takes over 75 s now gets `deadline_exceeded`, as the manual has always said.

**Tests.** `TestCallsReachAnActorThroughoutTheRoundsOfItsMove` and `TestACallThatWaitsForOtherWorkEndsWithAMessageThoughNothingHoldsThatUp`.
