# `logs` succeeded with part of the output of an actor that was removed meanwhile

An independent tester suspected it.

**Showed:** a read without `-f` that had to look for the actor a second time, and found it removed, ended without an error. A plain `rm` under a slow reader of a running actor's 15 MB gave all of it.

**Cause:** the end that is right for a follower was taken for every reader.

**Fix:** without `follow` the call fails with `not_found`, as it already did when the store showed the removal. The same holds for `events NAME`.

**Test:** `TestALogThatIsCollectedUnderItsReaderIsNotDamaged/resumed_and_then_removed`.

**Attempt to break it,** by an independent tester. The logs of a running, a suspended and an exited actor were whole, and a follower still ended well at a removal. The test passed 48 times.
