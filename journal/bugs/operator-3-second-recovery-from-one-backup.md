# operator-3: a second recovery from one backup used numbers again, and the actor stayed `starting`

Found by an independent tester of the operator's tools.

**Cause.** A recovery added a million to the surviving head's numbers, as the first had done. The leader knew a higher epoch, and passed over the new instance.

**Fix.** A recovery skips as many further millions as the controllers' epoch or generation is ahead, to the nearest. Both numbers skip alike, since of an actor at rest only the epoch is known.
If the controllers did not answer then, the leader [skips the head itself](operator-1-leader-remembers-what-a-recovery-lost.md) once it finds that behind an epoch which it has seen.

**Cost.** In that second case an instance may run for some seconds under numbers that were used, and is then fenced.

**Left.** A leader remembers the numbers that it has seen in its term, and the index those of actors at rest. If none remembers, nothing outside the backup tells of the first recovery, and numbers repeat; the actor then runs. `TestKnownAForgottenRecoverysNumbersAreUsedAgain` shows it.

**The wall clock** is all that differs between the two recoveries, so that was built: a skip went at least to the Unix time in milliseconds. The known test then passed, and it was not kept.
Every recovery would take epochs to 1.8 trillion, where the released manual says that they rise by a million, and two tests of that failed. Programs hand the epoch to other services as a fencing token, and one that keeps it in 32 bits would break at any recovery, to mend a second one that nobody remembers.
Seconds would fit until 2038, but a busy actor commits more often than that. A random skip would make numbers differ, and would not make them rise.

**Tests.** `TestASecondRecoveryFromOneBackupUsesNoNumberTwice` and `TestAnActorRunsAfterASecondRecoveryFromOneBackup` fail without it. The tester's script passes.

**Beside it,** the same tester saw numbers used again after [a cold backup of all store nodes](a-cold-backup-of-all-store-nodes.md).

**Attempt to break it,** by an independent tester. The first case passes, and ends in epoch 2,000,001. In [the wider trial](operator-1-leader-remembers-what-a-recovery-lost.md) the leader fenced none of the actors that were to carry on, also after a rebuild of the index.

## Two units of the clock

One unit could not be both fine enough for generations and small enough for epochs. Now an epoch rises at least to the seconds since 2026, and a generation to the milliseconds. That clock stops in 2090, so a wrong one leaves 31 bits intact too.
The million stays, so that one recovery's safety rests on no clock.

`max(own + million, clock)` was the first idea, and fails on paper for a backup that was taken after a recovery: its numbers are at the clock, so for 11.6 days both recoveries give `own + million`. A skip therefore also adds the time since the head's last cut or loss.
Dropping the million for such heads would close the rest, but an actor that is resumed three times a second would then reuse epochs after a single recovery.
What someone has seen is passed for each number by itself, as a generation's distance would overflow an epoch.

**Left.** Each further recovery on top of the first adds its million, 11.6 days of seconds. If all of them are forgotten within that time, the next epoch is lower than theirs.

`TestAForgottenRecoverysNumbersAreNotUsedAgain` has both backups, in 2027 and 2085. Three tests that read the million off a number now run on a clock before 2026, or compare manifests.

**A check of what is left, by a model that had not written the fix.** If each recovery adds a margin that rests on no clock, k of them add k margins in no time. A later recovery sees only the backup and the time, so no rule passes them for every k.
A finer clock would shorten the 12 days, and overflow 31 bits. `TestForgottenRecoveriesOnTopOfEachOtherArePassedAfterTwelveDaysEach` has the bound.

## A test that depended on the second's end

`TestAnActorRunsAfterASecondRecoveryFromOneBackup` failed once in CI, with "never: its numbers are new". It recovers, resumes, suspends and recovers again, all in a fraction of a second.
The first recovery gives the epoch S, the clock's second, and the actor runs in S+1. Within that second the next recovery gives S again, and the leader skips the head. If the second has ended, it gives S+1.
A resting head with the epoch S+1 uses no number again, since its next instance gets S+2, so the leader rightly leaves it. The test waited for a higher one.

With a sleep to the second's end before each recovery, it failed in the same way in the one run. The test now skips twice at first, so the second recovery always falls short and the leader always has to act. With the same sleeps it passed three times of three.
