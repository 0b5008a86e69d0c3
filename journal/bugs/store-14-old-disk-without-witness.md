# store-14: an old disk without a witness loses acknowledged writes

**How it showed.** Node 2 was down while 0 and 1 committed. Node 0 came back from a backup while 1 was off, and elected a leader with 2. All 48 objects were denied.

**Cause.** A starting node was content with whichever peers answered.

**Fix** (`company.go`). A node records the peers that are in touch, under a new stamp. One that stops says farewell, and is shown a stamp that no earlier copy has; one that crashes is dropped after 2 s.
A start waits until one of the recorded peers has vouched, or another disk answers for each, which is the operator's word. A node that stopped in good order need not wait,
if a file that it made then still has its inode and time of change. Copying files changes those.

**Cost.** Availability: if the only peer that was in touch stays down after a crash of both, the third node cannot stand in until the peer is back or started empty. A stop takes up to 0.5 s longer.
One new record, one file and one call, all of which 3e6ac60 ignores.

**What remains.** A block-level snapshot of a node that was stopped in good order is trusted, and so is a copy made within 2 s of a peer's crash if only that peer answers.
Waiting after every orderly stop too would close the first, but `TestOldDiskRejoinsAsNew` wants such a node to serve. If it happens, a replica that is sent another entry than one that it has applied leaves its group,
and its node's status names `node recover` (`TestAReplicaWithAnotherHistoryKeepsOut`). A leader that sends a snapshot at once still overwrites it unnoticed.

**Tests.** `TestAnOldDiskWaitsForAWitness`, `TestANodeThatStopsIsAWitnessOfEarlierCopies`, `TestFilesThatWereCopiedBackWaitForAWitness` and `TestAWitnessThatIsLostIsNotWaitedFor` fail without the fix. The case passes.

**Attempt to break it.** A second look restored a snapshot of a node that had stopped in good order, with the stale peer stopped before the snapshot and after it. Both served without a witness.
In the second order it is the *peer* whose orderly stop is trusted, so copied files were not safe either. No mark on a disk can tell a snapshot from the disk, so the mark is gone, and **every start waits for a witness**; this replaces what is said above of orderly stops.
`TestASnapshotOfAStoppedNodeLosesNothing` fails without that. `TestOldDiskRejoinsAsNew` asserted the bug: it wanted a node to serve in the very state of the first order. It now wants the node to wait, and is otherwise unchanged.
The cost: if nodes were stopped one after another, the last two must both return, or be started empty.
By reading, a witness that came back at another address was waited for without end, since the roster needs the waiting node's vote. Its pings now carry its address (`TestAWitnessIsFoundAtAnotherAddress`).
Still open: a peer that crashed at the time of the copy, or ran on cut off, vouches for it. The first looks exactly like a power cut of all after which two return.

**A third look** asked what waiting at every start costs in ordinary events. Three nodes that were stopped in turn stayed down for good if either of the last two did not return, where 3e6ac60 served.
That breaks "serves while one is down" with one fault, to prevent a loss that takes three. `TestOldDiskRejoinsAsNew` had asserted that promise, and is again as released.

- After an orderly stop the wait now ends after 30 s, with a warning. `TestAnyTwoNodesServeAfterAllHaveEnded` fails without that. So a snapshot of a stopped node is again trusted, if its witness is away that long.
- The mark is back, but each run makes it as it begins, so it also tells copies of running and crashed nodes. It goes by time of birth, which `chown` leaves alone. **A node on copied files waits for every member.**
  That closes both orders above and the open remainder, for files that were copied. `TestFilesThatWereCopiedBackWaitForAWitness` and `TestFilesThatWereCopiedAfterACrashWaitForAllMembers` fail without it.
  Files that are written back in place, over those of the run in which they were copied, keep the mark, and count as a snapshot.
- For 2 s after a start, a dead peer still counted as in touch. If the live one stopped just then, the dead one was the only witness.
  A start now keeps only peers that answer. `TestAPeerThatHasNotAnsweredSinceTheStartIsNoWitness` fails without that.
- The cost: a few more syncs at each start, and a directory that was copied to another volume does not serve while a member is dead.
  Nodes that *crash* over 2 s apart still need the last two. That is the state of this bug's own case; it was seen on a local cluster.

**Why the store alone cannot close the rest.** Take two histories. In one, all three nodes lose power, and 0 and 2 return. In the other, 0 and 2 lose power, 0's volume is snapshotted,
0 and 1 commit and lose power, 0 is put back, and 0 and 2 return. Every byte that 0 and 2 can read is the same in both. They must serve in the first and must not in the second.
The same holds with orderly stops. Only memory elsewhere could tell: clients that present the newest index they were acknowledged, or a counter in hardware.

**Mixed releases.** A local cluster of 3e6ac60 saved four busy actors without pause while one, then two, then all store nodes were upgraded, and one was rolled back. In both mixes a node was killed, wiped and paused,
another was restarted meanwhile, and all were killed and two returned. Saving resumed within 5 s each time, 1,054 checkpoints were acknowledged in order, and `fsck` found all whole.

**A witness that forgot a whole run.** `TestFilesThatWereCopiedAfterACrashWaitForAllMembers` lost acknowledged objects in one run of six. Sightings were saved once a second, so a witness
that lost power within a second of a peer's start vouched for a copy from before that start. A node now syncs its sighting before it takes the first promise of a peer's new run, which costs one sync for each start.
With the periodic save turned off, that test fails every time without this and passes with it. `TestASightingIsRememberedOnlyOnceItIsSaved` covers the rule.
An attempt to break it ran 104 faults (seeds 9901 and 9902) and 15 tests under the race detector, and lost nothing. It found a leak: while a node's disk was full, each Raft stream of
a peer that had restarted waited for that save, which was a goroutine and a socket every 5 s. One goroutine now saves, and a stream waits 2 s for it and then fails (`TestAStreamDoesNotWaitForAStuckDiskWithoutEnd`).

## Memory outside the volume

| Who remembers | Verdict |
|---|---|
| Clients, which present the newest stamp that they were shown | Reasoned only. A node cannot know when it has heard from all of them, so one that knows nothing can be served first. A worker could also forge a stamp. |
| The boot id alone | Reasoned only. A volume can be swapped without a reboot. |
| **The machine, in a file outside the node's directory** | Built (`anchor.go`). |

The anchor has the disk's stamp and the boot id. It is synced before a run's first promise, each second, and at a stop, always after the disk. A disk that is behind its anchor, or has lost it, waits for every member without limit.
It is not set aside, since all nodes may have been restored from one cold backup.

**Where both cannot be had.** If the anchor shares the store's volume and the machine has rebooted, the two histories above are again the same in every byte on the machines of nodes 0 and 2.
No rule can serve in the first and refuse in the second. Safety is chosen: such a node waits for every member, except one whose replicas have all been rebuilt elsewhere.

**Cost.** Availability: a store node on its machine's root volume that is rebooted while a member is down serves only once that is back, rebuilt elsewhere or started empty. So does a volume that is moved to another machine, or a container that loses its root.
With a volume of its own, or without a reboot, nothing changes. One more small sync a second while there are writes. One file and one field, which 3e6ac60 ignores.

**What remains.** A snapshot of a machine with several volumes, or with its memory, takes the anchor back too. It looks like a power cut, so only the witnesses above protect it. So it is with a snapshot from the last second before a crash.

**Tests.** `TestASnapshotWhoseWitnessSawNoMoreLosesNothing` has the two forms that were open, each with an anchor that is ahead, missing, or on the same volume. With `TestASnapshotOfARunningNodeLosesNothing` it fails without the anchor.
`TestAStoppedNodeWaitsForALateWitness` again allows no time limit for a snapshot of a volume. `TestAMachineWithOneVolumeVouchesUntilItIsRestarted` and `TestAMemberWhoseReplicasHaveMovedIsNotWaitedFor` cover the cost.

**Attempt to break the anchor.** Someone who did not write it found one hole. A node that could write only to its own volume, as without root or in a read-only container, kept its anchor there, and trusted it until a reboot.
But such a volume can be put back under a running machine. The anchor now stays on the other volume even if it cannot be written, so that node waits for every member until it is given a `/var/lib/stet-anchors`, which was overlooked too.
`TestAVolumeThatCanBeSwappedDoesNotVouchForItself` fails without that. By reading, these held: two clusters on one machine (an anchor is named by its disk's random ID), a wiped disk, a volume on another machine, and a return to 3e6ac60 and back.
`TestKnownASnapshotOfAWholeMachineIsTrusted` shows what remains.

`TestAMachineWithOneVolumeVouchesUntilItIsRestarted` was changed not to wait a minute for farewells. Someone who did not change it found it as strict, and that it passes with no time for them at all (11 runs).

**A second attempt** looked for a whole store that cannot start. One local cluster went through an upgrade from 3e6ac60, `down` and `up`, a kill of all three stores with another boot in their anchors, the same with one disk wiped and all anchors empty,
and a return to 3e6ac60 and back. Each start took at most 7 s, and its actor was whole at the end. No machine was really restarted.

**A further look at the known test** found nothing left to build. Its two histories are those of "Why the store alone cannot close the rest", with the anchor taken back too, and the table above has the places outside the machine.
A client's memory would pass this one test, since the client that wrote also reads there, and would fail any other reader. Waiting for every member after each power cut would close it, and break "serves while one is down".

## Safety first: a rebooted machine proves nothing

This replaces the paragraphs above on what remains. `doubt.go` and `groups/bar.go` have the rule.

**The choice.** `TestKnownASnapshotOfAWholeMachineIsTrusted` and the power cut of `TestAnyTwoNodesServeAfterAllHaveEnded` gave two nodes the same bytes and wanted opposite answers. Safety wins.

| Rule after a reboot | Verdict |
|---|---|
| Trust a peer that has stayed up | Reasoned, then written as a test. It is no proof: a peer that was cut off while the other two committed has stayed up too, and cannot tell that from their being down. That is the case `stays up: true` of `TestASnapshotOfAWholeMachineLosesNothing`. |
| Wait for every member of the store | What copies did before. On a hundred nodes some member is always down. |
| One named witness for each state of a disk | Reasoned only. Two starts from one state would then meet. But a running node could take a returning peer into its company only with the old witness's consent, which stops a store that has two good nodes. |
| **Wait for the members of the node's own groups** | Built. Whatever it promised, one of those has. They are taken from the newest seats that anyone tells, so a group that has moved on is followed, and one that has dropped the node is passed over. |

**Everyone's word was not enough either.** Sightings travel in pings and are saved once a second, so after a power cut all members can vouch for a snapshot from the last second. Nodes 0 and 2 could then elect each other while node 1, which had the writes, was still starting.
So a doubted node asks each member where its log ends, and takes the longest as a *bar*: it votes for no shorter log, its own included, and follows no leader of an earlier term. That is Raft's own rule, applied to what the disk may have had.
Only replicas that know of their vote count, because a learner can have a longer log than any voter after a power cut, and would never stand. The doubt is stored until all bars are reached. A bar is lowered when its holder is started empty.
With the bars turned off, `TestASnapshotThatAllVouchForElectsNoShorterLog` denies acknowledged objects.
If the leader has stayed up, its heartbeat commits beyond such a log, at which Raft panics. The node now sets its metadata aside (`TestAReplicaThatLacksWhatItHasAcknowledgedGivesUpItsDisk`).
Since no old disk is trusted, there is no second history whose evidence a leader's snapshot could overwrite.

**The last second before a crash,** without a reboot. The anchor now vouches only within one boot, so the page cache is as good as the disk. It is written after each sync of the stamp and before any promise under it: one `pwrite`, and still one sync a second (`TestAnAnchorIsExactWithoutASync`).
That write counts as a call to the disk, so a node whose anchor's volume hangs is stuck, and leaves its groups to the others.

**Cost.** A machine that reboots while a member of one of its groups is down serves only once that is back, rebuilt elsewhere or started empty. Before, that held only on a machine with one volume. One fault, and any restart of a process, cost what they did.
The wait is for the node as a whole: a stamp belongs to the disk, and one replica that went on would carry it past the witnesses of the others.

**Left.** A snapshot with memory makes no start, so nothing can check it. Starting the witness empty is the operator's word that nothing else was put back.

**Tests that changed.** Those that cut the power of two nodes and needed one to serve without the other now crash the processes, on the same disks as before. `TestAPowerCutWaitsForEveryDiskOrItsSuccessor` has the power cut.
`TestAcknowledgedWritesSurvivePowerLoss` starts the third node empty where it left it off, so it still reads from two disks. `TestAStoppedNodeWaitsForALateWitness` lost its hour's allowance for whole machines.
`TestLinearizableUnderFaults` keeps its faults, seeds and timing, and demands no service during a fault that has overtaken a reboot, while the rebooted node names that victim. It had not failed; that was seen by reading.

**On a local cluster** with two busy actors, all stores were killed and their anchors given another boot, in four mixes with 235eed42. Saving went on within 0.8 s of the last start. With one store left off and all controllers restarted, `node ls` named it and the way on.
No machine was really rebooted, and the cost of the `pwrite` was not measured.

**Attempt to break it, by a model that had not written the fix.** Nothing was lost, and no power cut needed an operator.
On a local cluster, with another boot written into the anchors: `down` and `up`, also from 235eed42; a kill of every node; `down` with one store dead, and with one wiped; and one store's reboot while another was down, which waited, named it, and went on when that returned.
In process, 18 seeds grew stores of three to five nodes by two, refilled a disk and removed a node, under load, with one or two power cuts of all at random moments in each step. All came back by themselves, with a linearizable history. No machine was really rebooted.
Of the changed tests, `TestLinearizableUnderFaults` asks for less service, but only while a node names the victim as the one it waits for, which is the choice above. The others, by reading, are as strict.
A machine that is resumed with its memory cannot be told from one that was paused. A hypervisor's generation id would tell some, but nothing orders its notice before the node's first vote. That was reasoned only, and has no test.
