# An actor whose `rm` a recovery had lost was not listed

**How it showed.** After `node recover` its head and objects were back, but nobody could remove it again.

**Cause.** The controllers looked at all heads only when they had no index.

**Fix.** The leader reads `recovery` every 3 s. If that differs from the name in its index, it adopts each living head that it does not know, sweeps each tombstone, and then notes the name.
Such an actor is listed, and runs again if its head says so, as after a rebuild of the index.

It now also [compares the heads that it does know](operator-1-leader-remembers-what-a-recovery-lost.md).

**Cost.** One read every 3 s, and one of each tombstone after a recovery. Older controllers ignore the new key.

**Tests.** `TestAnActorWhoseRemovalARecoveryLosesIsListedAgain` and `TestAHeadThatARecoveryBringsBackIsListed` fail without it.

**Attempt to break it.** Someone who did not write it looked for a wrong deletion or revival by this search, or by that [for late uploads](deploy-7-uploads-after-rm.md). Only tombstones are swept, and their pins hold. A head that may have lost a pin
is closed until the recovery has put that back. A new actor has its record before its head, and a removed one its tombstone before it loses its record. A deposed leader's adoption fails at its first write.
