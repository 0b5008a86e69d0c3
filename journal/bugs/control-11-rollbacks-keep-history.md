# Repeated rollbacks kept all history

**How it showed.** With a rollback every 20 s, no generation was ever retired.

**Cause.** Each rollback renewed the minute for every older generation.

**Fix.** `undo` keeps the holds of earlier rollbacks with their own times, and a floor below which all have ended. Rollbacks hold at most 512 generations.

**Cost.** Two more fields in `undo`. A worker of 3e6ac60 drops them, and keeps history as it did.

**Test.** `TestRepeatedRollbacksKeepBoundedHistory` fails when the earlier holds are dropped. The case passes; it was not run again on 3e6ac60.

**Attempt to break it.** A second look read rollbacks that overlap or fail, and heads that an older worker has rewritten, and found no growth without bound on this release. The case passes.
