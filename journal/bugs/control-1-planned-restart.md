# control-1: a planned restart fails over every actor if one is still loading

**Showed** as a neighbour that lost its work at a SIGTERM, while a 200 MB actor was being loaded over a slow link.

**Cause.** The worker took its last grant, stopped renewing, and only then waited for loads, steps and cuts.

**Fix.** The lease has a context of its own. At SIGTERM the worker goes on serving until all loads are over, for up to 14 minutes. It then stops serving and lets go of its instances, still renewing, and takes the last grant just before it exits. If letting go hangs, the lease ends after a minute.

**Cost.** A restart takes as long as the slowest load.

**Test.** `TestAWorkerHoldsItsLeaseForAsLongAsItsStopTakes` in `test/clustertest` fails if the lease ends before the instances are let go.

**Attempt to break it.** The case passes again. `TestRestartingEveryNodeInTurnCostsNothing` in `test/e2e` gave SIGTERM to each of ten nodes ten times (`-restarts 10`), on a machine at a load of over 100. No actor changed its epoch.
A script that also kept moving, suspending, forking and copying through 36 restarts broke it: two moves failed with a loss, as their target got SIGTERM between the swap and the thaw. The state was whole, but nobody could know that the epoch had not run. A stopping worker now waits for a moment at which nothing is on its way to it and all is loaded, and refuses arrivals only from then. That also covers a load that begins during the wait. A source that never swaps delays the restart by up to a minute. The script then gave no loss. `TestARestartWaitsForAnActorThatIsOnItsWay` fails without the wait.

A move that picked a target which was just restarting failed, with nothing lost. The source now tells a target that is away from one that cannot restore, and the leader tries again for 10 s, also through the gap between the target's leases.
A move to a worker that has just died takes those 10 s to fail. A source of 3e6ac60 does not tell. The test is `TestAMoveOutlastsItsTargetsRestart`.

A third look read that wait, and saw that a worker whose arrivals overlap never finds such a moment: it would stop after 14 minutes with actors half loaded. After 3 minutes it now refuses those that have not been handed to it, with a failure that has the leader try another. `TestAStoppingNodeTakesOnlyWhatHasBeenHandedToIt` covers the refusal. The starvation itself was not run.

**Attempt to break the move's wait.** Someone who did not write it found that its 10 s are counted once for each request, so repeated restarts do not renew them, and that a repetition begins only after the source has given up before its swap.
`TestAMoveWaitsOutABlipOfItsOnlyTarget` was changed from the old limit to the new one, and still asks for both outcomes. `run` [lacked the same wait](control-run-meets-a-blip.md).
