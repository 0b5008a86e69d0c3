# store-15: a fenced writer collected what a rollback had brought back

**Showed:** in the library. A labelled commit with a lost answer was found in a later epoch's head, and the old writer then deleted packs of the newest generation.

**Cause:** the writer adopted that head, and its ledger goes by generation numbers, which a rollback gives to an old manifest.

**Fix:** a writer finds no garbage in a head of another epoch, and each deletion needs the warrant of [store-5](store-5-fenced-instance-deletes-survivors.md).

**Cost:** a fenced writer leaves its garbage to the next owner's sweep.

**Test:** `TestAFencedWriterCollectsNothingThatARollbackKeeps`.

**Attempt to break it.** A second look followed each path to a deletion, and reran the case and the test on two busy cores. A fenced writer deleted nothing. Deletions that arrive late are now stopped too: see [store-5](store-5-fenced-instance-deletes-survivors.md).
