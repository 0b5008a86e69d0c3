# operator-3: a second recovery from one backup used numbers again, and the actor stayed `starting`

Found by an independent tester of the operator's tools.

**Cause.** A recovery added a million to the surviving head's numbers, as the first had done. The leader knew a higher epoch, and passed over the new instance.

**Fix.** A recovery skips as many further millions as the controllers' epoch or generation is ahead, to the nearest. Both numbers skip alike, since of an actor at rest only the epoch is known.
If the controllers did not answer then, the leader [skips the head itself](bug-operator-1-leader-remembers-what-a-recovery-lost.md) once it finds that behind an epoch which it has seen.

**Cost.** In that second case an instance may run for some seconds under numbers that were used, and is then fenced.

**Left.** A leader remembers the epochs that it has seen in its term. If none remembers, nothing outside the backup tells of the first recovery, and numbers repeat; the actor then runs. Only the wall clock could tell, and no number rests on it. `TestKnownAForgottenRecoverysNumbersAreUsedAgain` shows it.

**Tests.** `TestASecondRecoveryFromOneBackupUsesNoNumberTwice` and `TestAnActorRunsAfterASecondRecoveryFromOneBackup` fail without it. The tester's script passes.

**Beside it,** the same tester saw numbers used again after [a cold backup of all store nodes](bug-a-cold-backup-of-all-store-nodes.md).

**Attempt to break it,** by an independent tester. The first case passes, and ends in epoch 2,000,001. In [the wider trial](bug-operator-1-leader-remembers-what-a-recovery-lost.md) the leader fenced none of the actors that were to carry on, also after a rebuild of the index.
