# check-9: an actor with a POSIX lock waits for a hung copy on the same kernel

**How it showed.** Seed 11001 at 9dc3423, in `egress-sleeps-through-death`. The new `holding` actor stayed `pending` for the three minutes that its old worker hung.
Each other worker refused it: "the device number of /app/locked, which is locked or an open database, is in use on this machine". That breaks B8 and B10.

**Cause.** No two file systems on one kernel have one device number, and the hung worker's copy still had the actor's. A refused start ends an older copy's block server, but only that copy's worker removes its mounts.
`docs/fidelity.md` has had the limit since 3e6ac60: on a local cluster one copy of such an actor runs at a time. Workers on separate machines cannot meet it.

`TestPromisesHoldUnderFaults` hangs a worker too, and would have failed whenever that one had this actor.

**Change.** The product is as it was, and so are the rules. The actor now holds a description's lock on its file and a POSIX lock on a memfd, and compares both in each turn.
Four such actors then passed `only-outside`, `hung-partition`, `pause` and `hang`.

**Open.** On one machine the wait remains. No actor of the random runs holds a POSIX lock on its disk; that of `earlier.sh` has an open database.

**Whether it can be mended.** `test/known/locked-actor-waits-for-hung-copy.sh` shows it. The hung worker itself had the volume and its overlays open, and the volume is mounted in its namespace.
Ending the old copy's processes therefore frees no number. Only the end of that worker does, and one worker must not kill another, which may be stopped on purpose and has other actors.
Starting under another number is what loses a database's writes. The ways to show a false number [were ruled out before](../device-numbers.md#options). So no safe fix is known.

Someone who did not write it read the change to the actor. It compares two locks where it compared one, and no longer has a POSIX lock on its disk, which the engine's tests and the generator do.

**Defined.** The manual says so, and `TestALockedActorWaitsForAHungWorkerOnItsKernel` replaces the script: the actor waits with the file's name in its error, and runs once the hung worker is killed. `TestKnownALockedActorDoesNotLeaveAHungWorkerOnItsKernel` shows the wait.
A device number is free only when the last reference to its file system has gone. A stopped process has descriptors on it, and no call closes another process's descriptor without running code in it or ending it.
