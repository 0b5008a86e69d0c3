# An actor whose memory crawls in goes back without a death (open)

**Found by** the author of [the fix for slow workers](../slow-workers.md), whose price it is. A tester had found that such an actor was not working 75 s after its failover.

**Shows as** a second epoch and a second loss after one death, if the successor loads memory at under 4 MiB/s for 10 s. No acknowledged work is in that loss, as a cut waits for all of the memory.

**Cause.** An idle actor is thawed before its memory has come. From then on it has work that no cut can save until the load ends, so it can only wait or go back.

**Attempts.** Two were built and [run on the tester's case](../slow-workers.md#a-restore-that-lags).
Leaving such an instance where it is broke the 60 s of a failover in one of two runs.
Loading all memory before the thaw did end the loss, and was dropped for its cost alone: every idle actor of every failover would wait for all its pages. Whether a full worker's or a zone's actors would then keep the 60 s was not measured.

A cut that refers to the pages which have not come would end the trade. It was not built.

**Test.** `TestKnownAnActorThatCrawlsGoesBackWithoutADeath`.
