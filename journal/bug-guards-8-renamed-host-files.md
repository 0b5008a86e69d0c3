# guards-8: renamed host files filled the worker's disk

**Cause.** The cache kept one copy for each path, and dropped none.

**Fix.** One copy for each hash. A build goes after ten to twenty minutes in which no cut or restore asked for it, if a write lease shows that nothing has it open or mapped. A descriptor with `O_PATH` does not show; a cut that meets such a file copies it again.

**Left.** The copies are charged to no actor. An actor can cause at most one of each host file, and the floor of free space still applies.

**Test.** `TestRenamesLeaveOneCopy` and `TestUnusedBuildsAreDropped`, not run on the old code. `renamed-host-files-fill-disk.sh` passes, with 8 MiB left.
