# record-1, clients-7: a repeated durable write succeeded with no checkpoint

**Found by** two independent testers, of the clients and of the record against the promises.

**How it showed.** With the store down, a durable write waited and was repeated. The repetition succeeded at once, and a failover then undid the write. The actor had 256 ended commands.

**Cause.** A write asks for its checkpoint when it waits for its script. If the worker had dropped the ended script, the remembered exit code was the answer, and nothing waited. The other file calls ask with their start.

**Fix.** In that case the start is sent again as a durable one, whose refusal waits for a checkpoint. If a failover has undone the write meanwhile, that start makes it anew.

**Cost.** Such a repetition takes a checkpoint.

**Test.** `TestARepeatedWriteIsSavedAndMadeOnce` fails without the fix.

**Attempt to break it,** by an independent tester. Both cases pass. By reading, a worker of 3e6ac60 also waits for a checkpoint before it refuses a durable start.
