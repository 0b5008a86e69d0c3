# `node scrub` did not count missing files

An independent tester suspected it.

**Showed:** a scrub of a node whose blob file had been deleted said 0. It did repair the blob.

**Cause:** no file is also what a scrub finds for a copy that is on its way, or one that was dropped since the scrub listed it, so none was counted.

**Fix:** a missing blob counts if the node was not already waiting for it and the catalog still needs it. Those that it waits for keep it `catching-up`.

**Test:** `TestScrubCountsAMissingFile`.

**Attempt to break it,** by an independent tester. Thirty scrubs of six nodes under writes counted nothing. A deleted file was counted once, and came back. The test passed 40 times.
