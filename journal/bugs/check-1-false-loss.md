# A move told of a loss where nothing was lost

**How it showed.** In the promise checker, a move's target got SIGTERM between the last cut and the swap, which an outage of the store held up. The move failed with "undoes up to 15.5s of work", though the next epoch began from the last write.

**Cause.** The swap named a lease that the target's next process had closed. Nobody could tell that the epoch had never run, so the takeover recorded a loss.

**Fix.** A worker that is told to stop first lets the actors that are on their way to it arrive, as [control-1](control-1-planned-restart.md) tells. A move counts from its last cut's rebuild until its start, its withdrawal, or a minute.

**Cost.** A restart can take up to a minute longer for each move whose source has gone silent.

**Test.** `TestARestartWaitsForAMoveWhoseSwapIsHeldUp` holds the swap while the target is told to stop. If the worker does not wait for the moves that it has rebuilt, it fails with the same false report.

**Tried.** Only on paper: a note in which a stopping worker lists the epochs that it has run. That would correct the report, but the connections would still end.

**A target that dies.** If it died or was cut off before it had read the head, the loss was still recorded. The handover's swap now marks the head `unrun`, and the target clears that with a swap of its own before the thaw.
A takeover of a marked head records no loss. The source sets the mark only if the target has promised that swap in its answer to `Prepare`, which one of 3e6ac60 does not. Any older node's write drops the mark, and so does a recovery of the store:
both err towards a loss. This costs a read and a swap of the head in every move's blackout.
The tests are `TestAMoveToAWorkerThatHasJustDiedLosesNothing`, `TestAnActorThatHasRunAfterItsMoveIsLostWithItsWorker` and `TestAHandoverIsLostOnlyIfItsTargetMayHaveRunIt`. The simulator checks that nothing runs under the mark.

**Left.** A target that dies between its swap and the thaw cannot be told from one that dies just after: `TestKnownADeathJustBeforeAThawIsToldAsALoss`.

**A handover that the leader finishes** set no mark at first. The source now reports the target's promise with the stuck cut, in a field that 235eed42 ignores, and the leader's swap sets the mark.
`TestAnotherCanFinishAHandover` has both cases, and the simulator's check covers that swap too.

**Attempt to break it.** Someone who did not write it looked for a way to run under the mark, which would hide a real loss, and found none. Every first thaw follows an `Accept` or a claim, which clears it. A restart recovers only instances that have run.
A claim that was decided before the `Accept` judges the head as it is when it lands. The simulator's random faults ran with 1,500 further seeds.

**A worker that dies in a resume** was still taken to have run the actor. A claim of a saved actor that records no loss now sets the mark too, which covers a resume, a wake, a fork, a rollback, and the next worker after one that never ran it.
The worker clears it between the rebuild and the thaw. That adds a read and a swap to each, and none to a failover that has lost work. If the swap fails, the rebuilt copy is discarded and the leader tries again.
`TestAWorkerThatDiesInAResumeLosesNothing` failed before. `TestAnActorThatHasRunAfterItsResumeIsLostWithItsWorker` and the simulator's `TestAResumeCountsAsRunOnlyFromItsThaw` have the other side and a second death.

**Attempt to break that.** Someone who did not write it found no way to run under the mark.

| Tried | Found |
|---|---|
| The claim or the clearing swap loses its reply, lands 6 s late, or meets 6 s without the store | The resume succeeds and records no loss, and a later death records one. A clearing swap that fails costs a second rebuild. |
| On a real cluster, a death after a resume, a rollback, a fork, and a worker's restart | Each records its loss. |
| Store disks without a free byte | Two resumes and a failover work, and the loss is recorded. |
| A cluster of 3e6ac60 with one new worker, which resumes the actor and dies | The old worker records the loss. |
| A worker that goes back to 3e6ac60 under a marked head, by reading | A claim marks only its own lease, and a new process starts nothing under that. Any swap by the old release drops the mark. |
| A failover that has lost work, by reading | The loss is in the claim itself, and `abandoned` stays until a commit. |

**A first start** now sets the mark too, as the program is launched only by the thaw. That adds a read and a swap to each `run`. `TestAWorkerThatDiesInAFirstStartLosesNothing` failed before.

**Why the rest has no fix.** `TestAWorkerThatDiesJustBeforeAThawCountsAsALossOfNoGeneration` cuts a worker off between its swap and its thaw. The two happen on different machines, so one comes first, and a worker that dies between them leaves
the same store and the same messages as one that dies just after both. With the swap first, a loss is told that did not happen. With the thaw first, one that did happen is hidden, which is worse.
A further note, to anyone, only moves that gap. So does holding the actor's traffic until the swap: the gap is then before its release.
A worker that comes back can say that it never ran the epoch, but only if it is heard before the takeover. So `last_loss` is defined as an upper bound: the manual says that work *may* be lost, and the generation that it names is always right.

**Attempt to break it,** by an independent tester, for the first start. A worker was paused at 20 moments of a `run`, of a program that sends a datagram at once. All five that were heard from that worker showed a loss.
Four that were taken over unheard showed none, and two showed one, as they would after the swap. The other nine had not begun there or failed for their `--node`. The rewritten traces of `test/sim` have the same events in the same order, up to 10 ms later.
