# A hung disk's shard did not go to a spare that the client suspected

Found by a model that made `TestTheShardOfAHungDiskGoesToASpareOrFollowsLater` strict again. It had come to pass on one success in a minute.

**How it showed.** In one of two runs on a busy machine, most stripes were committed without the hung disk's shard, though each had a spare.

**Cause.** By reading: a node that was once slow stays suspect until a probe, and a suspect spare was passed over.

**Fix.** A straggler's shard goes to such a spare through the node that made the plan. The test now wants four stripes in a row. It cannot want all, as another straggler may rightly take the spare.
