# guards-8: renamed host files filled the worker's disk

**Cause.** The cache kept one copy for each path, and dropped none.

**Fix.** One copy for each hash. A build goes after ten to twenty minutes in which no cut or restore asked for it, if a write lease shows that nothing has it open or mapped. A descriptor with `O_PATH` does not show; a cut that meets such a file copies it again.

**Left.** The copies are charged to no actor. An actor can cause at most one of each host file, and the floor of free space still applies.

**Test.** `TestRenamesLeaveOneCopy` and `TestUnusedBuildsAreDropped`, not run on the old code. `renamed-host-files-fill-disk.sh` passes, with 8 MiB left.

**Attempt to break it.** A second look ran both tests against the cache of 3e6ac60, which has no sweep, and both fail there. The case passes. It found three more faults:

- With one copy for each hash, two host files of one content became one inode, and locks on both failed every restore (`locked_twins`). No path leads to that inode, so a lock that is in conflict there is now left out.
- The table of hashes kept an entry for each name that a file had ever had, in the worker's heap. It is now emptied at 16 MiB (`TestRenamesDoNotGrowTheHeap`).
- The directories for a build's path were made without regard to the floor of free space. They now respect it; that has no test.

The two tests fail without their fixes.

A third look found that leaving a lock out does harm: a second description of that file could then take the lock beside its holder, or wait for a stranger's. A carried build that has locks now gets a nameless copy for that actor alone, whose owner can also take a lease. `locked_twins` now tries each lock from a second description, and failed before; `leased_and_deleted` replaces a known failure. It costs that copy on the worker's disk at each restore.

At first, beyond 256 MiB or 256 such files the build was shared as before, and leases and conflicting locks ended with a warning. Now every such file is copied (`many_leases`, which failed before).
Beyond 256 MiB an actor's copies must leave as much of the disk as the largest volume does. Otherwise the restore fails, and is tried on another worker; that has no test.
