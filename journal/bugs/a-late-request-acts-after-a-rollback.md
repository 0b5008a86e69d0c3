# A request that was held up acted again after a rollback

**Found by** a model as tester. A controller was cut off from the workers as it passed on the removal of a file. The caller repeated the call elsewhere, and then rolled back to have the file again. After the heal the first try arrived, and removed it.

**Cause.** An actor remembers request ids in its own state, so a rollback forgets them.

**Fix.** A controller sends each request with the epoch in which it first found the actor for that call. The worker starts, feeds, signals and removes no command if a rollback or restart has come since.
The refusal is `unavailable`, and the controller does not repeat it. So a caller that still waits repeats the call, and one that has left is not acted for. The epoch stays the first for the whole call, as the actor may be on another worker after the rollback.

**Not chosen.** `aborted`: calls that only meet a restart would fail, where they now go on.

**Cost.** One header. A caller that repeats nothing can get `unavailable` beside a rollback. Older controllers and workers behave as before.

**Left.** A request that is held up between the caller and the controller is stopped only by the end of its connection, which arrives right behind it.
A repetition without Stet's headers cannot be told from a new call, so it still reaches [a namesake](a-repetition-reaches-a-new-actor.md).

**Test.** `TestARequestFromBeforeARollbackChangesNothingAfterIt`.
