# A worker's disk that something else kept full rolled actors back

**Found by** a model as tester. The fixer found the part about output.

**Showed as** a new epoch and a loss: after 20 s for an actor that wrote to room which it already had, and at once for any that printed a line.

**Cause.** A block server could only wait for room, and a volume that waits can be neither cut nor moved, so it gave up. A log that could not grow ended its instance, so that no generation would lack output. A restored volume's background load failed it too.

**Fix.**
- A block that finds no room goes to the server's memory, up to 128 MiB. A cut's layout tells the worker which blocks to read there. They go to the disk once it has room, unless the open cut has them.
- The background load waits for room, and leaves that memory to blocks that the actor needs.
- A log moves to a memfd, and back within a second of there being room. Its path is meanwhile a link to itself, which no release can open.

To leave output in its pipe was weighed. An exit would have had to wait for it, and commands' notes cannot wait.

**Tests.** `TestAnActorWorksAndIsSavedOnADiskThatAStrangerKeepsFull` and `TestAVolumeIsWrittenAndCutWhileTheHostsDiskIsFull` fail without it.

**Cost.** On such a disk each actor can take 128 MiB and the size of its logs of the host's memory, beyond its limit. A worker of an earlier release that takes over a volume with such blocks fails it.

**Left open.** A volume that needs more still fails after 20 s: `TestKnownAVolumeFailsOnceItsOverflowIsFull`. Memory is finite, and a wait without end would leave the worker's own flush unkillable, and with it the lease of every actor there.
A log in memory did not outlive its worker, so [a restart on such a disk restored the actor](a-restart-on-a-full-disk-rolled-actors-back.md).

**What the fix broke,** as another model found. Each commit's event moved the events' log to memory too, so a restart rolled back even silent actors. And a log waited for the disk's floor before it came back.
An event that finds no room is dropped again, and a log returns as soon as it fits. `TestALogIsOffItsDiskOnlyForOutputAndOnlyWhileThatHasNoRoom` fails without either.
It also found that a full XFS makes no link, so output still ended the instance there. The mark is now a bit of the file's mode, and that test has a disk without inodes. On XFS, a worker that is taken back to version 5 while a log is in memory misses its end.
And a worker did not start on such a disk, as it removed its directory for imports and made it again. Each import now makes that: `TestImportsAskForNoRoomAtAWorkersStart`.
That mark was at first the owner's execute bit, so a third model's `chmod -R 700` and a restart rolled actors back. It is the sticky bit.
