# No metric tells of a filling bucket

**Found by** a tester of the operator's tools. **Open.**

**How it showed.** With `s3-size`, a bucket at 90% refused `run`. No metric and no line of `status` had told of it, although the manual promised an alert at 65%.

**Cause.** Only the nodes of Stet's own store report `stet_store_fill_ratio`.

**Option.** The leader could report the result of its listings under that name. That has not been built. The manual now says which store the alert covers.

**Test.** `TestKnownNoMetricTellsOfAFillingBucket`.
