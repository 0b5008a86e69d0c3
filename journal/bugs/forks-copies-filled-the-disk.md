# Forks' shared copies filled their worker's disk

**Found by** a tester of 13a1cdef. Version 6 had neither bug.

**How it showed.** Five forks of different generations read their files at once, on a disk that could hold them all. It filled, and some forks were ended and went back. Three forks of a running parent gave a small neighbour `ENOSPC`, with a third of the disk free.

**Cause.** A fork reads its parent's blocks from a copy that the worker keeps. That copy could never be given up, and no room was set aside for it beside the volume, which is owed all its files.

**Fix.** It is now a copy like the others, of the kind that goes last before cuts. It is made only where it fits, and counts as spare room. When it goes, the forks that use it load their files from the store, as in version 6.

**Rejected.** Reserving both at placement halves the forks that fit. Sharing only a generation that several forks use makes the first of a template's forks load everything, and does not help with five generations of two forks each.

**Cost.** On a tight disk a fork waits for the store until it has loaded, as after any restore.

**Left.** A tester filled the disk during an outage of the store. The copy went, and the forks' reads waited, where 13a1cdef gave the neighbour `ENOSPC`. Loading the forks from the copy first needs the very room that is lacking, unless it is freed pack by pack. That was not built. See `fork-waits-for-the-store-once-its-copy-goes.sh`.

**Test.** `TestAForksCopyOfItsParentGivesWayOnAFullDisk`.
