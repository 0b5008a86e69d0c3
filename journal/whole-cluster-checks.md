# Restarts in turn, and the race detector

All on 32 cores that were shared with other work, at a load of 120 to 500.

| Check | Result |
|---|---|
| `TestRestartingEveryNodeInTurnCostsNothing -restarts 10`: 100 restarts by SIGTERM of all five roles, with commands, log streams and connections open | No actor changed its epoch, and no call failed. Connections are ended before the gateway and the egress node restart, as those wait for them. |
| `test/check --faults 40 --actors 4` on a `-race` build of fb7d228 | No race. After 37 faults, a pause of one store node left two `catching-up` for 3 minutes, which ended the run. The cause was not found. |
| The same with `--seed 2 --actors 3`, once a move's target swaps the head | 41 faults, 57 failovers and 245 handovers. Every promise that was judged was kept. One race, [now fixed](bug-control-carry-race.md); the cluster was not run again. |
| `test/clustertest` with `-race` | No race. Four tests failed, as below. |

The bounds on pauses, stops and recovery were off. `GORACE=log_path` reaches every process but the block servers and the sandboxes' helpers, whose reports would have been missed.

## Chance failures in `test/clustertest`

It drew its loopback subnets without reserving them, so it could meet the store's tests on one. All now reserve theirs.

`TestAForcedDrainSavesWhatItCan` once failed in a `-race` build under load, and its output was not kept. It passed 342 times in such a build, and a reading found no order of events that fails it while the worker keeps its lease.

These failed in the one run of the whole package with `-race`, at a load of 140. None has been seen to fail without it. The causes are from reading.

| Test | Failure | Likely cause |
|---|---|---|
| `TestEveryCallKeepsToItsTenant` | The controllers had no leader | etcd was starved |
| `TestOutagesStopNoActor` | A new leader showed an actor as `starting` | Its worker's report took longer than the leader's 1.5 s |
| `TestACallFailsAlthoughItArrivesAfterTheLoss` | A move was told of a loss from before it began | An election, after which a loss's age [errs towards failing](telling-of-losses.md) |
| `TestADrainEndsWithOneInstanceOfEachWhoeverDies` | One request got a 502 | Not found. Nine more runs passed. |
