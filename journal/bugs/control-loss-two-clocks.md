# A loss's length was timed by two wall clocks

**How it showed.** With one worker's clock ahead, a call said that a rollback "undoes up to 0s of work".

**Cause.** The cut is dated by the worker that took it, and the loss by whoever took the head over. The error, and `stet inspect`, subtracted one from the other.

**Fix.** Both name the cut's instant instead, which is on the clock that the actor itself read. No node knows the length: the worker that could have timed it is gone.

**Cost.** The message no longer says at a glance how much was lost.

**Test.** `TestALossIsNotTimedByTwoClocks`.

**Attempt to break it.** Someone who did not write it searched the manual, clients, packages and tests of 3e6ac60 for the old wording. None quotes or parses it, and the code `aborted` and the fields of `last_loss` are as they were.

**The age of a checkpoint** had the same fault. If its worker does not answer, the leader dates it from the head, so with that worker's clock ahead it looked newer than it was, just when that matters.
Each renewal now carries the worker's clock, and the leader adds what that is ahead. A clock that is behind cannot be told from a slow renewal, and makes the age too large, which promises nothing false.
Its test failed before.

**Left.** A leader that has never heard that worker, or an actor that rests, leaves only the two wall clocks: no machine that timed the cut is there to ask. So it is if a silent worker has taken the actor over and not yet saved it, as the head does not say who made the cut. The `restore` event's age is such too. Nothing is decided by either.

**Why that has no fix.** An age needs one clock that was read at the cut and can be read now, or a chain of clocks that were compared while both ran. A monotonic clock ends with its machine, and each of these cases can outlast every machine that ran at the cut.
Only wall clocks span that. To store each worker's offset in the index, or to take the store's date of the head, would swap one pair of wall clocks for another: the old leader's and the new one's, or those of two store nodes.

**What is shown instead.** An actor that was saved as it stopped has no unsaved work, so its age is 0, like that of an idle one. The other cases set `checkpoint_age_estimated`.
The key of the newest manifest does tell which epoch made the cut, so the owner's clock is no longer applied to another's cut.
To give no age was proposed. A client of 235eed42 would show that as 0, and the status page would count no work at risk just when a worker is silent. `TestAnAgeIsRightOrSaysThatItIsAnEstimate` has all cases.
