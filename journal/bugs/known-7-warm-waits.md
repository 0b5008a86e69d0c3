# known-7: a move's warming waits out every other rebuild

**Showed** as a move whose `Warm` step lasted as long as another actor's rebuild on the target.

**Cause.** The load gave way for up to 3 s before each piece of memory.

**Fix.** The pieces of one call share one allowance of 3 s, counted from their first wait.

**Cost.** After those 3 s the warming competes with the rebuild.

**Test.** `TestThePiecesOfALoadGiveWayOnlyOnce`.

**Attempt to break it.** A second look only read the change, and found nothing.
