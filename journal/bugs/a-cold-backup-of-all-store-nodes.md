# A cold backup of all store nodes used numbers again, and told of no loss

Found by an independent tester of the operator's tools.

**How it showed.** All three store nodes were put back from one backup. An actor went on from the older state without a `last_loss`, and committed under generations that had been acknowledged.
If the leader had seen a higher epoch, it passed over the new instance, and the actor stayed `starting`.

**Cause.** To the store that is a restart, so no recovery runs. Others knew better, and nobody compared.

**Fix.** A head's numbers never go back, so one that is behind numbers which it had before the read began has lost writes. Whoever finds that skips it, as a recovery does, which records the loss.
The swap asks again whether it is behind, so a stale read skips nothing, and two who find it skip once.

| Who | Remembers | Compares |
|---|---|---|
| The leader | The highest epoch and generation of the heads that it has read, the checkpoints that it has acknowledged and the workers' reports. They go into the actor's record when it comes to rest. | At each read of a head: a start, `inspect` or `ls` of an actor at rest, a fork, a rollback |
| A running instance | Its epoch and its last commit | When a commit is refused |

**Cost.** No further call to the store. A halt writes each actor's record once more. The field `reached` is new, and 3e6ac60 drops it.

**Not chosen.** Reasoned only:

| Option | Why not |
|---|---|
| Tell from `control/serial` that the whole store has gone back, and fence every head | It changes only with the index, so it misses a store that lost only commits. Controllers that were once pointed at another bucket would fence every running actor. |
| Mark every head once one is found behind | That would also mend specs and lost host files. But it would bring removed actors and revoked tokens back unasked, where `node recover` names the first and revokes the second. |
| Store each new epoch in the index | Each failover would write a record for each actor, also to an etcd that is nearly full. |

**Left.** An idle instance notices only at its next commit. If the controllers have lost their disks or come from the same backup, or if a running actor's instance and the leader have both ended, nothing that is left tells the backup from the newest state.
`cold-backup-of-all-store-nodes.sh` now shows that. Updates, removals and host files that the backup lacks are not mended, so the manual still says to put back one node and recover.

**Tests.** `TestAnActorAtRestOutlivesABackupOfTheStore`, `TestAnActorThatRanThroughABackupOfTheStoreUsesNoGenerationTwice` and `TestAnActorWhoseExitABackupOfTheStoreLacksGoesOn` fail without it in each of their five cases.
`TestOnlyAHeadThatIsBehindIsSkippedAndOnlyOnce` has the rule. The tester's script passed. On a local cluster, a busy, an idle and a suspended actor had no loss after a plain `down` and `up`, and each had one, and new numbers,
after a backup was put back between the two. So had the two that ran, after one was put back under them. In the rest of `test/clustertest` the leader skipped one head, in the test of a second recovery.

**Stores of over three nodes.** The same tester found that the manual's remedy cannot work there: one node lacks some groups, and `node recover` rightly refuses. The manual now says so.
Such a store can only be put back whole, and gets only the mending above. A recovery that takes all groups for doubtful would be a new option, and was not built.

**Attempt to break it,** by an independent tester. Five actors were read, written to, moved, suspended, rolled back, removed and made again under their names, about 2,300 times in all. That was for 5 minutes under 73 kills, restarts, hangs and isolations of
all roles, and for 2 minutes, with forks, through an upgrade from 3e6ac60 in which two workers and two controllers also went back and forth. No number was skipped or used twice, and no acknowledged file was missing or wrong.
The four losses on record each followed a worker's kill, pause, hang or isolation. The three cluster tests passed 15 times.

## The store did know

"Nothing that is left tells the backup from the newest state" was wrong. Each node had computed "its files were copied" or "this machine has seen it further on", waited for the others, and taken their word, though they were copies too.

**Fix.** That evidence is stored with the disk, and told to peers. If the voters that are copies or gone make a quorum, they may have committed what no disk has, and the copies take no part in that group. The others cannot elect without them.
`node recover` counts such a group as stuck, and treats it as any other: it forces the longest log, fences, mends and reopens. So it also serves stores of over three nodes, and tokens, removals and host files are handled as in every recovery.
An instance of 3e6ac60, which has no note of its commit, is fenced by it too.

| Option | Verdict |
|---|---|
| Elect, and then commit a `Close` | Reasoned only. A sound node can win the election and answer before that commits. It would also change the disks before the operator has chosen between recovery and the originals. |
| Hold only if *all* replicas are copies | Two copies can have committed without a sound third that was away. |
| A flag, `node recover --all` | Not needed where the store knows. Where it does not, the store would serve until the command arrives; deleting `mark` beforehand leaves no such gap. |
| Count a missing anchor as evidence | Containers that lose their root, and volumes on new machines, would need an operator after each power cut. |

**Found on a cluster.** `stet up` on a restored directory would have waited two minutes and then ended the nodes, which the recovery needs. It now fails in 2.4 s, says what to run, and leaves them up.
The recovery took 46 s, 40 of them waiting for controllers that had restarted too.

**Cost.** Copying a whole stopped cluster to another directory needs a recovery, which records a loss that may not have happened. One node at a time does not (`TestNodesThatAreCopiedOneAtATimeNeedNoRecovery`).

**What cannot be told.** Snapshots of all machines with their anchors give every node the bytes of a power cut, and snapshots of all volumes on new machines those of the volumes themselves on new machines. Both of those must serve unattended.
There only the comparison with the controllers' and instances' memory helps, unless the operator deletes `mark`.

**Tests.** `TestAColdBackupOfAllNodesWaitsForARecovery`, and on a cluster `TestAColdBackupOfAClusterServesOnlyAfterARecovery`, which replaces the known script.

**Attempt to break it, by a model that had not written the fix.** A local cluster that was renamed served at once. One that was copied waited, was recovered in 47 s and was whole, and its original still served.
Archives of the directories of ddd961b, 5cecbc3 and 3e6ac60 opened whole as they were, and one of 235eed42 after a recovery. That recovery revokes all tokens, since no controller can vouch for them; a move to another volume pays this too, as it leaves the same bytes as a backup.
`stet down` on a copy said both that the cluster was down and that its nodes stay up, which is mended. `TestSnapshotsOfAllMachinesAreCopiesOnlyWithoutTheirMarks` now covers what cannot be told.
