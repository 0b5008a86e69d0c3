# A restart leaves the stages of a copy by release 7's command line

**Found by** a tester of 8923e9d7. A restart cut short a `stet cp` of release 7 on a newer worker, and its `.stet-cp-*` directories stayed in the tree.

**Cause.** A worker now knows a copy only by [the record that it declares](../records-of-intent.md), and the old command line declares none.

**Not changed.** Only the old copy's shell script knows its stages. To run that takes the actor's `sh`, a deadline, and code for old programs alone. The changelog says to upgrade the command line with the workers. The directories can be removed.

**Test.** None has the old command line. `TestARestartRemovesTheDraftsOfWhatItCutsShort` shows a copy that declares its record.
