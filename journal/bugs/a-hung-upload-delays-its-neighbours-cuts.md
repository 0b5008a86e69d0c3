# A hung upload made each hot neighbour's cut wait 3 s

**Found by** a model that read [the design](../hot-cuts.md), and shown with two stages on one budget.

**Cause.** A hot cut waits for other stages to give their memory back. One whose upload or commit hangs never does, so each such wait ran to its end, and aged the neighbour's cut on its follower.

**Fix.** A stage whose changes are not committed within 10 s counts as stalled, and no cut waits for its memory. It cannot be evicted, as the upload is reading it, so a neighbour that needs more than the rest still spills. That costs speed alone.

**Test.** `TestNoCutWaitsForTheMemoryOfAnUploadThatHangs` fails without it.

**Cost.** One timer for each cut.
