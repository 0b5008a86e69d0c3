# A recovery left an unmarked gap in the feed

**Found by** a model as tester, who put a backup of the store back.

**How it showed.** An actor's records were gone, and the next lacked `after_gap`. Until that record, a reader who had been up to date got `out_of_range`, with the advice to go back.

**Cause.** Only the writer knew of the recovery, and it only made the cursors leap.

**Fix.** It also marks the record. A reader past the end of a feed that has had no record since the last recovery is at its end.

**Cost.** Each feed marks a record after every recovery, also if it has lost nothing.

**Test.** `TestAReaderSkipsNoRecordAfterABackupIsPutBack` checks both. The tester's script passes.
