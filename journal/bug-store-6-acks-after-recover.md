# store-6: after a recovery, checkpoints were acknowledged that could not be restored

**Showed:** the survivor had a head but not its packs. The actor carried on, its checkpoint and suspension succeeded, and nothing could be restored.

**Cause:** nothing told a writer that packs of its base were gone.

**Fix:** a recovery is now one procedure (`control/rescue`): seal the leases, drop broken host files, mark every head, wait, and then for each actor put back its pins, look for all that it needs, and decide whether it carries on.

The mark is a swap, so no commit gets past it unseen. A writer that meets a new mark, or starts on a marked head, lists what its generation reads, looks for its image, and has its host files stored again (`snapshot/audit.go`).
If packs are gone the commit fails with the spaces that need them. The worker has those captured in full (memory as after its own restart, every local block of the volume, a log from its start) and cuts again within the same checkpoint.
A move or suspension makes that check before it fences the instance, so a refusal leaves the actor running. Workers also poll the key `recovery`, so an idle actor is saved again unasked.

An instance whose head went back to a generation that is not whole is no longer fenced: it is the only copy, and the head's `used` lets it commit its next number.

**Cost:** heads gain `recovery` and `used`, which an older node ignores and drops. Each worker reads one key every 3 s. A move reads the head once more while its actor is stopped.
Each new instance of an actor that has lived through a recovery lists its keys a few times. A recovery reads every kept manifest and state of every actor while the groups are closed. None of this was timed on a fleet.

**Still fails, by name:** checkpoints of an actor whose image is lost, whose lost blocks its host had not fetched, or whose block server is of the release before.

**Still loses the instance:** a move or suspension whose last commit was already sent when the disks were lost, if its packs are lost too. The call fails.

**Tests:** `TestWhatIsAcknowledgedAfterARecoveryIsWhole` (random losses before an upload, before a swap and before its answer), `TestANewWriterDoesNotBuildOnWhatARecoveryHasLost`,
`TestAnInstanceThatIsAheadOfItsHeadCanCatchUp`, and on a cluster `TestActorsThatOutliveARecoverySaveAgainWhatItHasLost`.

**Under load:** two clusters of three stores went through ten recoveries each, with three actors that compare 8 MiB of memory with a file. The survivor was level, had been away during forks and moves, or lacked three of its data files.
After each, every actor was checkpointed, suspended and resumed, `fsck` passed that generation, and no actor saw a difference. Ten more recoveries went the same way with a survivor that lacked about 60% of its data files, and actors with a forked child and shared memory.
The promise checker kept every promise that it tested through six episodes of `two-disks-lost`, with the limit on pauses off. Older generations were not restored. A larger store was tried only in the library.

**Seen there, and left:** a lost `rm` brings a head back that the controllers no longer list. The recovery names it, and it keeps its storage until they rebuild their index.
