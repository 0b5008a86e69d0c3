# A suspension failed every reader

**How it showed.** `exec` and `commands.run` failed at once with "resume it first".

**Cause.** The controller refused every call about a suspended actor.

**Fix.** A call that has been attached, or comes with a cursor, waits for the resumption. So do `WaitCommand` and a download that has begun. A new call is refused as before. So is a client's repetition of `RunCommand` that has had no output, and a `cp` out of the actor.

**Cost.** Such a reader waits without limit, and its controller asks the leader five times a second.

**Tests.** `TestReadersAtRestLoseNothingToAMoveOrASuspension`, which fails on 3e6ac60. The case passes.

**Attempt to break it.** A second look closed both remainders. A command's first event now has a cursor, so a caller that has had no output outlasts the restart of its controller during a suspension (`TestASilentCommandsCallerOutlastsControllersDuringASuspension`). A `cp` whose command has been told `moved` waits like `exec` (one more reader in the test above). Both tests failed before.

A `WaitCommand` that lost its controller during a suspension was refused. A repetition now waits, and is known by `Stet-Attempt` or, without that, by a `Stet-Waited` of a second (`TestARepeatedWaitGoesOnThroughASuspension`, which failed before).
So a wait for an actor that was suspended all along also waits, if its first attempt found no controller.
A later look ran the test of repeated waits 20 times, and the packages' tests of 3e6ac60 on the new binary. All passed.
