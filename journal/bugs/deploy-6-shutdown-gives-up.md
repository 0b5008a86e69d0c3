# deploy-6: a shutdown gives up on an actor after one try

**Showed** as an actor that went back to its last generation, because it could not be saved for 25 s of a shutdown.

**Cause.** `leave` submitted one `Stop` for each actor.

**Fix.** It repeats that each second until the worker has no instance, or 14 of its unit's 15 minutes are over.

**Cost.** An actor that can never be saved holds its host's shutdown up for those 14 minutes. The log names it at once.

**Test.** `TestAShutdownWaitsForAnActorThatCannotBeSavedYet` in `test/clustertest` fails with a single try.

**Attempt to break it.** A second look only read the loop, for a way to spin or to end early, and found none.
