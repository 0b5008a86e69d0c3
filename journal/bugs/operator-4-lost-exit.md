# operator-4: a job whose exit a recovery had lost stayed `exited`, without a code

Found by an independent tester of the operator's tools.

**Cause.** The index kept the phase `exited`, and the leader never reads the head of such an actor.

**Fix.** It [does after a recovery](operator-1-leader-remembers-what-a-recovery-lost.md). If the head has no exit, the actor goes on from its surviving generation.

**Cost.** The job does its last work again, as after a failover.

**Test.** `TestAnActorWhoseExitARecoveryLosesGoesOn` fails without it. The tester's script passes.

**Attempt to break it,** by an independent tester. The first case passes. In [the wider trial](operator-1-leader-remembers-what-a-recovery-lost.md) two jobs whose exits were lost ran again, one from a suspension. One whose exit had survived kept its code and did not run, and so did one whose rollback was lost.
