# A lost index forgot `down`, and the cordon of a worker that was away

**Found by** a model as tester. Halted actors ran again, and new ones went to a worker that was about to be switched off.

**Cause.** No head holds these wishes. A worker remembers its cordon only until it restarts.

**Fix.** The leader keeps a copy in `control/holds`, and a rebuild of the index begins by reading it. A call waits up to 3 s for the copy, and for the count that shows up an old backup of etcd.
The copy is swapped after a check that this controller still leads. It is written only from version 6, as an older leader would let it go stale.

**Cost.** A read and two writes of the store for each drain, uncordon, halt and wake, or 3 s while the store is away. If the index is lost before the store is back, that change is forgotten.

**Test.** `TestALostIndexForgetsNoHaltAndNoCordon`.
