# store-15: a fenced writer collected what a rollback had brought back

**Showed:** in the library. A labelled commit with a lost answer was found in a later epoch's head, and the old writer then deleted packs of the newest generation.

**Cause:** the writer adopted that head, and its ledger goes by generation numbers, which a rollback gives to an old manifest.

**Fix:** a writer finds no garbage in a head of another epoch, and each deletion needs the warrant of [store-5](bug-store-5-fenced-instance-deletes-survivors.md).

**Cost:** a fenced writer leaves its garbage to the next owner's sweep.

**Test:** `TestAFencedWriterCollectsNothingThatARollbackKeeps`.
