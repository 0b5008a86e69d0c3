# operator-7: one controller that was put back from a backup panicked at every start

**Found by** an independent tester of the operator's tools.

**How it showed.** `panic: tocommit(24) is out of range`, while the other two controllers ran.

**Cause.** Any directory with a log and a mark was trusted. Raft's leader knew that this member had got further, and Raft panics at that. A copy from before the member was replaced stopped etcd at every start.

**Fix.** The controller takes either message in etcd's log as proof, leaves the mark `outdated`, and ends with an error. Its next start, which its unit makes, joins as with an empty disk.

**Tried.** To ask the others before etcd starts, only by reading: etcd has no call that tells how far its leader takes a member to be. To carry on in the same process would leak that server, whose Raft can never stop.

**Cost.** One more start. It depends on the wording of two messages of etcd, which the test holds.

**Limit.** If Raft's leader has changed since, nobody knows that the member had got further, and it catches up as one that lags.

**Test.** `TestAControllerThatIsPutBackFromABackupJoinsAnew` panics without the fix. The tester's script passes.

**Attempt to break it,** by an independent tester. Seven restores of one controller, the leader among them, each ended with a working cluster after one or two starts.
When both followers are put back within moments, while the leader still remembers them, both count as outdated and no quorum is left to take them in. The log says to empty all directories, as for two lost disks.

**That was taken for defined behaviour,** and [is now fixed](controllers-from-backups-crash.md). Two members that have forgotten their promises are no quorum, as with two lost disks. To let the third found a cluster by itself would forget what only those two had agreed on, so that is left to the operator. Another independent tester followed the log's advice once: the cluster was ready 6 s later, and both actors had kept their state and epoch.
The actor that was asked had answered without a leader too. No quorum was left in 5 of 6 runs. `TestTwoControllersFromBackupsCostNoActorAnything` holds what is promised either way.
It does not go on to empty the directories: I tried that, and the new members kept changing their leader, probably because the outdated servers cannot be stopped within one process.
