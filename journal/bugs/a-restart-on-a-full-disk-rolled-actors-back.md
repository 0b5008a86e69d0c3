# A worker's restart on a full disk rolled back the actors that had printed something

**Found by** a tester of [the fix for full disks](a-full-worker-disk-rolls-actors-back.md).

**Showed as** a new epoch and a loss after a restart, for each actor that had printed a line or run a command while the disk was full.

**Cause.** Such a log had moved to a memfd, which ends with the worker. The next one rightly refused the outdated file, and with it the instance.

**Fix.** The log and its spool move to files under `/run/stet-logs`, which the next worker opens while the log's own file is marked as outdated.
That copy is removed before any other can be newer, so it is never taken for more than it is. It also goes when the log returns to the disk, and with its command or its instance.

A tmpfs mounted in the instance's directory was weighed. It would take a device number, and an earlier release could not remove that directory. `/dev/shm` is open to every user of the host.

**Tests.** `TestAnActorAndItsCommandsOutliveRestartsOfAWorkerWhoseDiskIsFull` and `TestALogIsOffItsDiskOnlyForOutputAndOnlyWhileThatHasNoRoom` fail without it.
Also `TestOutputOnAFullDiskOutlivesTheProcessThatTookIt`, `TestARefugeThatALogHasOutgrownIsNotTakenForAllOfIt` and `TestARefugeGoesWithItsLogOrItsDirectory`.

**Cost.** On a full disk logs can take `/run` down to a quarter of its size, or 1 GiB if that is less. If the worker's directory is erased meanwhile, they stay there until a reboot.

**Left open.** Where `/run` has no room either, the memfd is the last resort: `TestKnownALogWithoutRoomInRunEndsWithItsWorker`. To fill `/run` would break the host's own services.
