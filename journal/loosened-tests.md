# Loosened tests, and cases that no longer run

A model read the history from 235eed42 to eef90c09 for tests that had become weaker. This records what became of those that belong to no bug's file.

## The checker's judge

| It had excused | Now |
|---|---|
| A move that replaced two instances, if the first one's worker had lacked the store for 10 s | The recorder lists the nodes four times a second. The excuse needs a listing within 2 s that called the worker unhealthy, and a successor elsewhere. |
| An old instance's late line, if any later instance used that connection | Each line says how many the program had sent when it noticed its epoch. A connection that goes on must have no older line from there on, late or not. The count can be one too high, if the cut fell inside a send. The planted bug `stream-outlives-lost-lines` is caught by this rule. It takes two edits, as the worker also refuses an acknowledgment of bytes that it does not have. |

**A second reading** of the two proofs that a suspended actor's checkpoint may return its last generation (7ab994aa, 9385938f), by a model that had not written them. Both need a head that was read as suspended in that very generation, and a call or sleep to explain it. The first also needs a later claim of that generation, and the second the same head before and after the call began. Work that a suspension had dropped would still break promise 7.

## Faults that had been defined into the manual

These had become usual tests that assert the fault. Those stay, as they show that nothing worse happens. Each now has a known test and a row again.

| Fault | Why it is open |
|---|---|
| One `mremap` over two mappings | The kernel joins no mapping to one with another userfaultfd. |
| Repeated random numbers | [Nothing tells them from a key](random-numbers-in-forks.md). |
| A stranger's mount takes a device number; a locked actor waits for a hung worker on its kernel | [No two file systems can share a number](device-numbers.md). |
| A killed tracer fails a wait | The kernel lets the thread go before its call can be set to restart. |
| A new `RLIMIT_CPU` counts from the last restore | [Two programs can mean opposite things by one call](bugs/processor-limit.md). |
| A host's shortage takes commands first | [No score applies within a group alone](bugs/killed-for-memory.md). A cgroup for commands is left to try. |

## The store's tests that wait for an operator

Four fault tests had come to excuse a rebooted node beside an absent or empty one, or to vouch for it. That very story cannot be unaided again.
Nodes A and B are rebooted, and C is empty. If A is a snapshot and C only lacks its volume, all three have the same bytes, and serving would deny what A and C had committed. `TestAStartWithoutAVolumeVouchesForNoDisk` forbids that.

Each test now also makes its old demand, with no operator and no excuse, in the nearest story where that is safe.

| Test | Unaided |
|---|---|
| `TestLinearizableUnderFaults` | The same faults and seeds, with crashes that drop the same unsynced writes. It must serve through each. |
| `TestAcknowledgedWritesSurvivePowerLoss` | All reboot and return; all crash, and one is wiped |
| `TestGroupsSplitThroughFaults` | A wipe overtakes a crash |
| `TestAPowerCutWaitsForEveryDiskOrAnOperator` | The third disk returns |

## Two tests of the store

A model that had not written them read both as they are now.

| Test | Had become | Verdict |
|---|---|---|
| `TestAStoreGrowsFromThreeNodesToThirtyAndShrinksUnderLoad` | Three waves of nine removals | All 27 leave at once again. A stall fails it, but the time limit is for each further departure, and no longer for all. |
| `TestTheShardOfAHungDiskGoesToASpareOrFollowsLater` | One put that went right was enough | Sound. Four in a row must go right, judged by their holders. It cannot demand all, as another straggler may rightly take the spare. |

## Tests of whole clusters, up to cf52f31b

A model that had not written them read each change.

| Test | Had become | Verdict |
|---|---|---|
| `TestAFollowerGetsCutsWhileACheckpointOrAMoveWaitsForTheStore` | It asked that the call be outstanding, and no longer that nothing be committed | Weaker: a move is still outstanding for a while after its first commit. It now also demands that the newest commit be older than the call. It writes 80 MiB first, so no slow agent can leave the backlog small. |
| `TestATakeoverStoresDeadPagesOnlyInFramesThatAreMostlyLive` | A frame that is a quarter dead may be stored whole | Sound: that is [the design](takeover-upload.md). The old bound still holds for a store that is short of room, and for frames that are mostly dead. |
| `runChurner` | It asks for no cut that began after the first generation was seen | It stays, as a spool with room for one cut refuses the next, which is a known issue. It still demands a cut beyond the store's. That may be a small one, and `TestASpoolGivesItsRoomToActorsFiles` then shows less. Its other user waits for two fresh cuts itself. |
| `killWorkerAndHolder` | It waits for the connection to port 8000, and not for a count | Sound. The count included a connection that the program had closed and that could end at any time. The assertions are the same. |
| `TestNoRepetitionReachesANewActorOfTheSameName` | A client may give up after 25 s | It stays, and [those now count from the calls](bugs/cluster-tests-that-could-fail-by-chance.md), which excuses it sooner. A client's patience is fixed. No call may ever touch the new actor. |
| `TestProvisionalCutsReachTheStoreByEveryWay` | A takeover passes for a restart | It stays. A cordon would commit the follower's cut before the restart, and to demand the same epoch would time the restart against the lease. Either way no turn may be lost. |
| `TestASpoolGivesItsRoomToActorsFiles` | 120 MiB in place of 135 | Sound: only 99 fit beside the spool. |

## Testers' cases that no longer run

Eight do not compile, and the last two miss their set-up.

| Case | Its equal |
|---|---|
| `warm-waits-for-each-piece` | `TestThePiecesOfALoadGiveWayOnlyOnce`, `TestARebuildThatHangsHoldsUpNoOtherMoveForLong` |
| `tracer-on-main-thread` | `TestNoOtherGoroutineGetsTheMainThread` |
| `skip-reuses-first-generations` | `TestSkipMovesPastTheNumbersOfAHeadThatHadNoGeneration` |
| `host-file-parts-overwritten` | `TestAFailedUploadWritesNoWrongPartOfAHostFile` |
| `fenced-collector-after-rollback` | `TestAFencedWriterCollectsNothingThatARollbackKeeps` |
| `snapshot-never-catches-up` | `TestOneSnapshotIsEnoughHoweverSlow` |
| `recover-loses-pin` | `TestARecoveryPutsLostPinsBack` |
| `fenced-writer-sweeps-after-recover` | `TestAWriterThatARecoveryHasFencedDeletesNothing` |
| `fsck-stops-at-damage` | `TestACheckGoesOnPastWhatItCannotRead` |
| `running-but-stuck-without-store` | `TestAnActorWhoseWorkerCannotFetchItsPagesGoesOnElsewhere`, `TestFilesCanBeReadAlthoughTheirWorkerLosesTheStoreAsTheyLoad` |
