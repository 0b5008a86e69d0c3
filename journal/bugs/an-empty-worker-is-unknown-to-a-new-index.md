# A drain is told that a live worker does not exist, just after the controllers have lost their index

**Found by** an independent tester of the control plane's fixes.

**How it shows.** All controllers are started with empty directories. A drain that is waiting for them gets `not_found` if its worker has no actors: 5 of 6 times, also on 3e6ac60, and 0 of 6 with the directories kept. The drain changes nothing, and can be repeated.

**Cause.** A new leader waits for the workers that it knows of. It learns of one that no head names only from its next renewal.

**Fix.** A drain, an uncordon, a move or a run that names an unknown worker waits for it until the term is 5 s old, which is a lease's length.

**Cost.** In those 5 s a misspelt name is refused later.

**Test.** `TestANewIndexWaitsForAnEmptyWorker` fails without it.

**Attempt to break it,** by an independent tester. The test passed 15 times on a loaded machine, and is stricter than the known one that it replaces, as it also has a move. Nothing was found.
