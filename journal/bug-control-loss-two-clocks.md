# A loss's length was timed by two wall clocks

**How it showed.** With one worker's clock ahead, a call said that a rollback "undoes up to 0s of work".

**Cause.** The cut is dated by the worker that took it, and the loss by whoever took the head over. The error, and `stet inspect`, subtracted one from the other.

**Fix.** Both name the cut's instant instead, which is on the clock that the actor itself read. No node knows the length: the worker that could have timed it is gone.

**Cost.** The message no longer says at a glance how much was lost.

**Test.** `TestALossIsNotTimedByTwoClocks`.

**Left.** The age of a checkpoint that another worker cut, in `inspect` and in the `restore` event, still compares two clocks until the next commit. Nothing is decided by it.
