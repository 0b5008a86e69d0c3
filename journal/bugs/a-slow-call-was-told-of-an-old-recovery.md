# A slow call was told of an old recovery

**Found by** running `test/clustertest` with random delays of up to 100 ms in its store. `TestARecoverySharesNoStateFromBeforeTheSharing` got `aborted` for a loss from before its call.

**Cause.** A recovery records a loss in each head. The leader dates a loss when it sees the actor run or come to rest, and one that stayed suspended did neither.
So a call that saves it was told of that loss whenever it took longer than the slack of 100 ms, until the actor ran again.

**Fix.** The leader dates the loss as it goes over that head. That test now reads heads slowly: it failed 3 runs of 3 before, and passed 8 of 8 after.

**Left.** A slow call in the seconds before the leader has gone over the head is still told, which errs safely. So is one after a loss that the leader found by itself, without a recovery. It is a known issue.
