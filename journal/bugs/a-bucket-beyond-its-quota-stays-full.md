# A bucket beyond its quota stays full

**Found by** a tester of the operator's tools, on a mock of S3. **Open.**

**How it showed.** The bucket counted its use 5 s late, and refused every PUT once that was over the quota. History took it to 345 of 300 MiB, with 140 MiB of actors. Three minutes later nothing had been saved, a dead host's actor was still `unreachable`, and `rm` failed. An exact quota did no harm.

**Cause.** `Writer.shed`, a removal, the sealing of a lease and a takeover all begin with a swap, and their deletions wait for it.

**Options.** Neither has been built.

- A ballast object that any node may delete when a write is refused. No size is sure to cover the overshoot, which was 45 MiB here, and each bucket would pay for it.
- Deleting history before the head has given it up. A fork or a label that lands meanwhile would lose its packs.

**Test.** `TestKnownABucketBeyondItsQuotaShedsNothing`.
