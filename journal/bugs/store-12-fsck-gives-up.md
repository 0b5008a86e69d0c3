# store-12: `fsck` gave up at the first serious damage

**Showed:** "unexpected EOF" for a block that was damaged on all nodes, and "not found" for an actor whose head a recovery had lost. No actor was reported.

**Cause:** the command returned at any error, and a check took a lost block for an outage.

**Fix:** while the head can be read, a generation that cannot is listed as "cannot be read", and the check goes on. A missing or corrupt head is a problem of that actor.
The command goes on after any actor's error, and leaves out one that was removed meanwhile. `node recover` names each actor that has lost something, also those whose heads are gone.

**Not done:** the store has no code of its own for "no good copy", so the line does not say whether the block is lost or its nodes are away.

**Tests:** `TestACheckGoesOnPastWhatItCannotRead`, and the lost `run` in `TestRecoverFromTheLastStoreDisk`.

**Attempt to break it.** A second look ran `fsck` on every actor after each recovery of [store-6](store-6-acks-after-recover.md), with lost packs and lost heads among them. It always gave a report, and what it did not name restored.
