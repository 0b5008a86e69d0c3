# A start without a volume vouched for an old disk, and nothing else could vouch

Found by a model as tester, on local clusters.

**How it showed.** One node had missed a write, one machine went back to a snapshot, and the third started once without its volume. The two old disks served, and the third then discarded the only copy.
The other way round, a node that rebooted beside a dead one waited until something started under the dead one's name.

**Cause.** A disk that its machine cannot vouch for waits for its fellows, and counted one as gone as soon as an empty node had its name. That was the only way to end the wait, and it happens by accident.

**Fix.** An empty successor ends the wait only if each group concerned still needs a recovery, or has a node that was in touch with the disk to its end, and so would refute a snapshot. So does one that has set its own metadata aside. Otherwise the operator says `stet node recover --vouch`, which holds for that run and for no disk that is known to be a copy.

| Option | Why not |
|---|---|
| Never count an empty successor | Built. A power cut that also costs one disk then needed an operator, and so did an old disk that had given way by itself. |
| Ask for a whole recovery | It fences actors though nothing is lost, and needs a node in the dead one's place. |
| Let `--accept-loss` vouch | Two disks that were written off would serve again, unfenced, for one who only repeats that command. |
| Trust a fellow that has stayed up | It may have been cut off while the other two went on. |

**Cost.** If one node is away, a second reboots and the third loses its disk, an operator is now needed.

**A second loss.** A model as tester lost data with a node that went away while the other was stopped for its snapshot: a contact need not have run since.
Making the contact mutual fails on paper, as both disks then name each other, exactly as after a power cut. So that exception is gone, and a reboot beside a disk that is lost needs `--vouch`. Whoever replaces the disk is there to say it.
`TestAPowerCutWaitsForEveryDiskOrAnOperator` relied on the exception, and now demands the wait. `TestAcknowledgedWritesSurvivePowerLoss` vouches too.
A wipe that overtakes another node's reboot also needs the operator. `TestGroupsSplitThroughFaults` has both orders, and vouches only in that one.

A model as tester then found that a local `stet up` advised `--vouch` after two minutes, and stopped the nodes that were to hear it. It now says so after 10 s and leaves them running (`TestUpLeavesTheNodesRunningForAnOperatorToVouch`).

**Left.** The empty start still suffices once the fellow has answered in this run.

**Tests.** `TestAStartWithoutAVolumeVouchesForNoDisk` and `TestAnOperatorVouchesForARebootedNodeBesideADeadOne`. `TestAWitnessThatIsLostIsNotWaitedFor` relied on that very start, and now vouches.

**Tried, and undone: `--accept-loss` vouches too.** A tester's script expects that command to end a rebooted node's wait for a dead one, and it then passed.
A model as tester ran it beside a snapshot and a member that was only slow. The command was refused, had vouched all the same, and the store had two histories once that member was back, twice of twice. Without it the store healed unaided.
The nodes that answer cannot tell the two stories apart, and `--accept-loss` is the very command for after a snapshot. So only `--vouch` ends that wait.
