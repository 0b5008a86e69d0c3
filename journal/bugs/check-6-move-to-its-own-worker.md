# check-6: the judge blames a move that had nothing to do

**How it showed.** `upgrade-reversed` with seed 1 failed at 03f29db: "a move from worker-2 reported no loss, but epoch 6 answered write 169, and epoch 7 began from write 164".

**Cause.** The story moves an actor to a worker, and then kills that worker. This actor was there already, so the move succeeded in 14 ms and saved nothing, as it does in 3e6ac60.
The same instance answered writes 168 and 169 after the call, and the kill began after the call too. The failover restored generation 48, the last that was acknowledged, and `last_loss` told of it.
So the five writes were lost to a death, as promise 1 allows. `successLosesNothing` takes every successful move for a handover, also one to the instance's own worker.

Seed 9803 met the same rule by another way. Its "move" was a repetition by request id, which got the first answer in 6 ms and did nothing. The judge counts one as a new move after the controllers go back to a backup, as they just had.
The two lost writes were answered over 2.5 s after it, just before a crash on that worker, and `last_loss` told of them.

**Fix.** 97c728a no longer blames such a move, if the instance is known to have outlived it, nor a repetition that got its first answer. [Someone else has reviewed that](../promise-check.md#the-rules-that-changed).
