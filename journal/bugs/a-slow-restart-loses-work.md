# A planned restart of over 5 s lost work

**How it showed.** A worker was stopped, and started again 10 s later. Its actor had failed over, and its counter had gone from 1 to 0, although the instance was whole on the first machine.

**Cause.** The last grant lasts 5 s, and after it a restart looks like a death.

**Fix.** The last renewal through the store sets `restarting` in the lease's record. A leader that reads this does not seal for 30 s, and a seal that was decided without having read it does not apply.
No grant is longer: the actors freeze after 5 s as before, so safety rests on nothing new. When the next process replaces the lease, the leader waits a whole grant from then, in which that takes the heads back.
A revocation leaves such a lease alone. Otherwise the removal of one actor would cost its neighbours their work. A worker whose host shuts down announces nothing.

**Options, on paper.**

| Option | Why not |
|---|---|
| Tell the leader in a call | The next leader would not know. The record is what every seal reads anyway. |
| A grant of 30 s | A leader of 235eed42 would wait only 5, and two instances would run. |
| Save every actor before the exit | They run on after it, and a restart would take a checkpoint of the whole node. |

**Cost.** A worker that is stopped and stays away, or whose host dies in the restart, has its actors back after 30 s in place of 5. That is within the promised 60.
A restart without the store, and a leader of 235eed42, have the old 5 s.

**A second gap.** My first version still lost the actor if the new process started at once and then took 10 s to find its instances: it had replaced the lease, after which the leader waits only one grant.
So after an announced restart the new lease is opened only once they are found, or after 30 s. Meanwhile the process renews the last lease with the controllers, as it does without a store, and the actors do not even freeze.
To have the leader wait out the whole 30 s for a replaced lease would have held up drains and removals after every restart. After a crash the lease is still opened first.
With one actor that test passed without the fix, since the leader chose the same worker again; it has eight.

**Run** on a local cluster whose supervisor was held up. After a gap of 15 s the actor counted on in its epoch, with no loss. A worker that stayed away had it fail over after 32 s: the 30 s count from the leader's first reading of the record.

**Tests.** `TestASlowRestartLosesNothing` and `TestARestartThatIsSlowToFindItsActorsLosesNothing`; in the simulator, `TestASlowRestartLosesNoActor` and `TestARestartThatNeverEndsIsAFailover`.
In `test/clustertest`, the death of a host is played by an orderly stop, so there its store now drops the announcement.

**Attempt to break it,** by a model that had not written the fix. A move, a rollback, a suspension, a removal and a command were all begun in a restart of 15 s. Each waited and succeeded, and no work was lost.
If the worker never returns, a forced drain and `down` wait out the 30 s, and name what was lost.
But each new leader counted the 30 s anew: with two changes of leader, a dead host's actor was back after 82 s, where 60 are promised. The leader now notes in the record, every 5 s, how long it has waited, and the next gives only the rest, or 5 s at least.
To date the announcement was dropped on paper, as a new leader whose clock is ahead would end the wait at once. The test is `TestNewLeadersDoNotBeginARestartsGraceAgain`, in the simulator.
