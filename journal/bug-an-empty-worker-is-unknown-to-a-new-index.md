# A drain is told that a live worker does not exist, just after the controllers have lost their index

**Open. Found by** an independent tester of the control plane's fixes.

**How it shows.** All controllers are started with empty directories. A drain that is waiting for them gets `not_found` if its worker has no actors: 5 of 6 times, also on 3e6ac60, and 0 of 6 with the directories kept. The drain changes nothing, and can be repeated.

**Cause.** A new leader waits for the workers that it knows of. It learns of one that no head names only from its next renewal.

**Not tried.** Calls that name an unknown worker could wait until the term is one grant old.

**Test.** `TestKnownAnEmptyWorkerIsUnknownToANewIndex`.
