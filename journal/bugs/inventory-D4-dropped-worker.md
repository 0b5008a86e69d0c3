# A worker that was dropped after a day was not revoked

**How it showed.** By reading: the weekly procedure offers a day's wait as equal to `node rm`.

**Cause.** The scheduler only forgot the worker.

**Fix.** One that was drained is revoked first, for all that was issued until a day before, and forgotten only once that is stored. One that went down undrained is only forgotten, since a fleet that is off for a weekend must be able to come back.

**Cost.** A drained worker that returns after a day needs a new bundle.

**Test.** The simulator's story `forgotten_worker` covers the scheduler. No test covers the controller's write, which waits for a day.

**Attempt to break it.** A second look read the fix and the simulator's changed story, which only gains a step. It found nothing, and ran nothing but the simulator.
