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

A move or suspension whose last commit was already sent when the disks were lost is [store-19](store-19-lost-last-commit.md).

**Tests:** `TestWhatIsAcknowledgedAfterARecoveryIsWhole` (random losses before an upload, before a swap and before its answer), `TestANewWriterDoesNotBuildOnWhatARecoveryHasLost`,
`TestAnInstanceThatIsAheadOfItsHeadCanCatchUp`, and on a cluster `TestActorsThatOutliveARecoverySaveAgainWhatItHasLost`.

**Under load:** two clusters of three stores went through ten recoveries each, with three actors that compare 8 MiB of memory with a file. The survivor was level, had been away during forks and moves, or lacked three of its data files.
After each, every actor was checkpointed, suspended and resumed, `fsck` passed that generation, and no actor saw a difference. Ten more recoveries went the same way with a survivor that lacked about 60% of its data files, and actors with a forked child and shared memory.
The promise checker kept every promise that it tested through six episodes of `two-disks-lost`, with the limit on pauses off. Older generations were not restored. A larger store was tried only in the library.

**Seen there, and left:** a lost `rm` brings a head back that the controllers no longer list. The recovery names it, and it keeps its storage until they rebuild their index.

**Attempt to break it.** A second look made twenty recoveries of a cluster of three stores, each at a random moment of two streams of checkpoints, labels, moves, forks, rollbacks, suspensions and removals.
The survivor was level 4 times, had been away 8 times, and lacked about 15% of its data files 8 times. After each, every kept generation that `fsck` did not name was forked, and the fork compared 4 MiB of memory with a file: 361 did, as did 89 checkpoints acknowledged afterwards, and none differed.
Two forks were found to have lost their heads altogether, and were named. Twenty more, with the guards of store-5 and no level survivor, restored 287 and 75 in the same way. In them, seven forks had lost their heads and one stopped actor its newest generation.
A `checkpoint` of an actor without a head waited, as for any pending actor, and had no answer after 60 s.
An actor on an image, which had overwritten, zeroed and deleted parts of it, lost seven data files and saved itself again; its files were right on a worker with an empty disk. Of two actors whose volumes were still being fetched, the one that had lost nothing went on. The other had lost blocks that its host lacked: its checkpoint was refused by name, and it ended when it read them.
In the library, four recoveries of a real store of five nodes with chains of forks and removed parents gave the same result.

It found that a recovery could not finish on a full store, which refuses plain puts, and so left the groups closed. Its own writes are now conditional (`TestAFullStoreCanBeRecovered`, against a store that only imitates that refusal).
The lost `rm` is [now listed again](unlisted-after-recovery.md).
Removing such a head unasked was rejected, since a wrong listing would then destroy an actor.

**Twenty more, by `test/check/recoveries.sh`,** on fb7d228: 222 kept generations that `fsck` did not name restored, as did 54 checkpoints acknowledged afterwards, and none differed. `fsck` named 65.
One start on a damaged generation never ended: [store-18](store-18-start-on-lost-blocks.md).
Twenty more with seed 77, after that fix and with anchors, relays and margins, restored 190 and 49, and none differed. `fsck` named 53.
One actor of that run was `pending`, and its checkpoint had no answer. The same seed brought that again: the recovery had fenced the actor and named its newest generation as lost, and each start failed with the missing object. That is a true answer.
The script now fails unless the recovery or `fsck` has named an actor whose checkpoint fails. One that was fenced as it was being suspended is refused too, and rightly.

**A suspended actor was still said to be saved.** Two further runs each had one whose pack was lost. A `checkpoint` answered with the generation that it rested in, which the recovery and `fsck` had named, and which did not restore.
That call makes no commit, so nothing looked. If the head has a recovery's mark, the leader now looks for all that the newest generation needs, and otherwise refuses. So do a `fork` that names no generation, and the sharing of an actor.
It costs those calls a few reads and listings, in a store that has ever been recovered. `TestASuspendedActorIsNotSaidToBeSavedInWhatARecoveryHasLost` fails without it.
Eight more with that fix, each with lost data files and longer suspensions, had no wrong answer. The refusal came in them by itself.

**Someone who did not write that fix** found it right, and two more of its kind. A `suspend` of such an actor succeeded, which says that it is saved. It now makes the same check; the actor stays suspended.
A `rollback` read only its target's index, and so went ahead, which stops a sound actor, for a generation that lacked a pack of pages. After a recovery it now looks for the packs first. It does not look for host files, which a worker may have and store again.
The test above, and `TestNoRollbackOrForkStartsFromWhatARecoveryHasLost`, cover them. Both calls were seen to succeed without the change.
A `fork` of a named generation or of a template succeeded too, and now makes the rollback's check; the same test failed without that. It costs each fork of an actor that has been through a recovery a look for its packs.
`TestANewWriterDoesNotBuildOnWhatARecoveryHasLost` made such a fork to set itself up, and now forks before it loses the pack, which leaves the same objects.
By reading, and left as they are: a halt does not list a damaged actor that already rests;
and the repetition of a labelled checkpoint is answered with the generation of its first attempt, even if a recovery has damaged that since. `fsck` names each such generation.

A run of twenty with seed 29206, from before those two changes, was stopped for lack of time. It had no wrong answer up to its last line: "round 18: restored 246 kept generations and 42 new ones; fsck named 87".
Four checkpoints failed, each of an actor that the recovery had named. The nineteenth round took about three minutes, where others took under one; why was not looked into.

**A review of the checks of `suspend`, `rollback` and `fork`, by someone who wrote none.** By reading, none calls a sound generation damaged. They look for the packs that the manifest lists, which are those that collection keeps and `fsck` wants.
A fork pins before it looks, and a suspension reads the head again before it complains. A rollback looks before it holds its target, but can only miss one that was retired meanwhile.
If the store does not answer the look, the call fails with the store's error, also a `suspend` that has taken effect. A refused fork leaves its pin, which a sweep drops after an hour.
The reordered `TestANewWriterDoesNotBuildOnWhatARecoveryHasLost` is as strict: both writers still start on a marked head without the pack, and it fails if no pack is ever found missing.
In either order it passes if a fork's head is first written without the mark, since `settleFork` then adds it. The test of the fork was seen to fail without that check.

**Twenty on 13a12f8** (seed 29206, at a load of up to 150): 239 kept generations that `fsck` did not name restored, as did 53 checkpoints acknowledged afterwards, and none differed. `fsck` named 85.
An earlier run of that seed had been ended in round 19, and a hung `exec` was suspected. Its logs show none: to their last line a probe was forked, asked and removed every 12 to 15 s. Building each sandbox took 3 to 7 s on that starved machine.

**Twenty on 5069f79** (seed 30202, at a load of up to 220), with the fixes of operator-1 to 4: 243 kept generations restored, as did 48 new checkpoints, and none differed. `fsck` named 95.
Three runs on the commits just before it were ended by hand after 10, 5 and 7 clean rounds, for a newer build or to spare the machine.
