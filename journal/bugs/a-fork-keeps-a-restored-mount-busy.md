# A worker's fork keeps a restored mount busy

**Found** in 20 runs of `TestMounts` at a load of 200: one `umount` just after a restore got `EBUSY`. It was not shown again, so that this was its cause is inferred.

**Cause.** [A restore waited for the worker's forks](tests-that-failed-by-chance.md#a-mount-that-was-busy-after-a-restore) by Go's lock. That is free before the child closes its descriptors. A child with a new user namespace, as each sandbox's is, frees it at its birth.

**Fix.** A restore holds a pipe, which each such child inherits with the rest, and waits for that pipe's end.

**Cost.** A restore waits for the `exec` of each child that was forked beside it.

**Left.** The kernel closes a child's files in one batch, in which the pipe can come some microseconds before the others.

**Test.** `TestARestoreWaitsForForksAfterItHasClosedTheActorsFiles` holds a copy of the pipe in place of the lock, and no longer needs several tries.
