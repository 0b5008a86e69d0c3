# Restarts in turn, and the race detector

All on 32 cores that were shared with other work, at a load of 120 to 500.

| Check | Result |
|---|---|
| `TestRestartingEveryNodeInTurnCostsNothing -restarts 10`: 100 restarts by SIGTERM of all five roles, with commands, log streams and connections open | No actor changed its epoch, and no call failed. Connections are ended before the gateway and the egress node restart, as those wait for them. |
| `test/check --faults 40 --actors 4` on a `-race` build of fb7d228 | No race. After 37 faults, a pause of one store node left two `catching-up` for 3 minutes, which ended the run. Its reasons were not kept; see [below](#stores-that-stay-catching-up). |
| The same with `--seed 2 --actors 3`, once a move's target swaps the head | 41 faults, 57 failovers and 245 handovers. Every promise that was judged was kept. One race, [now fixed](bugs/control-carry-race.md); the cluster was not run again. |
| `test/clustertest` with `-race` | No race. Four tests failed, as below. |

The bounds on pauses, stops and recovery were off. `GORACE=log_path` reaches every process but the block servers and the sandboxes' helpers, whose reports would have been missed.

## Stores that stay `catching-up`

A `-race` cluster with 4 to 8 busy actors went through 44 pauses of one store node, of 7 s each, at a load of 180 to 620. With processors to spare all were `ready` within 5 s, and with the three stores on one core within 8 s.
With an eighth of a core each, two or three at a time said `catching-up` for up to 39 s, for reasons and groups that changed from one answer to the next. They were `ready` within 4 s of the next pause once they had processors again.
A status must read all 24 groups in 1 s and find no blob on its way, and the checker wants that of all nodes in one listing, so starved nodes can fail it for long. That is the likely cause, and is not proved.
A reading of the audits, repairs, read barriers, snapshots and benching found no state that lasts without a cause that does.

## Chance failures in `test/clustertest`

It drew its loopback subnets without reserving them, so it could meet the store's tests on one. All now reserve theirs, which changed no assertion.

`TestAForcedDrainSavesWhatItCan` once failed in a `-race` build under load, and its output was not kept. It passed 342 times in such a build, and a reading found no order of events that fails it while the worker keeps its lease.

Without the race detector the package passed 20 runs of 20 at a load of 80 to 700, three of them on three cores. It was made to fail by giving it one core at a load of 250, or the detector at that load.

| Failure | Cause | Remedy |
|---|---|---|
| `run --node` is refused: the worker "does not answer" | One missed heartbeat | [It waits](bugs/control-run-meets-a-blip.md), as a move does |
| A raw call gets `unavailable`, as in `TestEveryCallKeepsToItsTenant`; etcd times out | An election, or a slow disk under etcd | The tests' etcd does not sync. A raw call that meets an election is repeated, as the API asks, and its final answer is judged as before. |
| A call that spans an election is told of a loss from before it began, as in `TestACallFailsAlthoughItArrivesAfterTheLoss` | A new leader [dates a loss](telling-of-losses.md) by the next instance's uptime, which the stand-in did not give | It gives that |
| `TestOutagesStopNoActor` sees `starting` | A new leader waits 1.5 s for a worker's report | The tests wait until it has heard that worker, and then ask for the same node and epoch |
| An actor fails over in a test that has taken its worker's store away | The process stood still for longer than the lease of 1.5 s, which is a second fault | None |
| A 502 just after a worker's restart, in `TestReturningWorkerKeepsWhatWasNotTaken` | A stand-in's tunnels are no streams, and end with the worker. The gateway used an idle one before it had seen that. | The tests' client connects anew after a node has stopped |
| One 502 in `TestADrainEndsWithOneInstanceOfEachWhoeverDies` | Not seen again. A reading found no way to it but a lease that ends during the request. | None |

Someone who did not make those changes judged them so:

| Change | Verdict |
|---|---|
| Four assertions wait until a new leader has heard the worker | Kept. The old form demanded a report within 1.5 s of an election, which nothing promises, and an epoch that is still 1 later was 1 before. What it also showed, that a leader's first answer has the workers' reports, is now the simulator's `TestANewLeadersFirstAnswerShowsWhatRuns`. After those 1.5 s an unheard worker's actor is `starting` until its head is read, and then `unreachable`. |
| A raw call is repeated at an election | Kept. The API asks for that, only that answer is repeated, and the last is judged as before. |
| etcd does not sync | Kept. These tests stop a controller within their process, so a sync had no effect but its time. The tests of real processes sync. |
| A put of the test's own may time out while it fills etcd | Kept. It still fills etcd until that refuses. |
| The stand-in tells its uptime, and recovers no instance that has ended | Kept. The real one does both. |
| The client connects anew after any node has stopped | Narrowed to workers. A connection must outlast the controllers, and that was no longer tested here. |

A third reader found that narrowing stricter than what it replaced, and no assertion removed with it.
