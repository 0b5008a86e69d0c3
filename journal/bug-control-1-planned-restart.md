# control-1: a planned restart fails over every actor if one is still loading

**Showed** as a neighbour that lost its work at a SIGTERM, while a 200 MB actor was being loaded over a slow link.

**Cause.** The worker took its last grant, stopped renewing, and only then waited for loads, steps and cuts.

**Fix.** The lease has a context of its own. At SIGTERM the worker goes on serving until all loads are over, for up to 14 minutes. It then stops serving and lets go of its instances, still renewing, and takes the last grant just before it exits. If letting go hangs, the lease ends after a minute.

**Cost.** A restart takes as long as the slowest load. An actor whose load begins during that wait still has only 20 s, and is restored again if that is too short; its neighbours stay.

**Test.** `TestAWorkerHoldsItsLeaseForAsLongAsItsStopTakes` in `test/clustertest` fails if the lease ends before the instances are let go.

**Attempt to break it.** The case passes again. `TestRestartingEveryNodeInTurnCostsNothing` in `test/e2e` gave SIGTERM to each of ten nodes ten times (`-restarts 10`), on a machine at a load of over 100. No actor changed its epoch.
