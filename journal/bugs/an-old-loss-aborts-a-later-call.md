# A call was told of a loss from before it

Found by three models as testers, on the unchanged programs.

| What showed | Cause | Fix |
|---|---|---|
| `export`, `restart` or a sharing `update` gave `aborted`, seconds after a failover or a rollback | A controller dated only the calls on a list when it passed them on. For the others the leader went by that controller's pooled connection | The list now names the exempt calls, so a new one is dated |
| The same, on the leader | No client's export sent `Stet-Waited`, nor did Go's uploads | They do |
| A repeated export hid a loss, or could export a later actor of the same name | The same: it counted as a new call | The leader also refuses an actor that it has created since the first attempt |
| A new leader blamed a checkpoint for a failover 20 s earlier | It dates a loss by the next instance's uptime, which a worker's restart had unset | The instance's record has its start by the boot clock |

**Cost.** Each write that a controller passes on takes one more round trip to the leader.

**Still open.** An actor that was suspended after its loss has no uptime. A call that begins under one leader and is answered by the next can then still be told of that loss. Only a comparison of two machines' clocks could tell, and that could hide a real loss.

**Tests.** The packages' `testExports`, `TestARepeatedExportDoesNotReachANamesake`, `TestACallThroughAFollowerIsNotToldOfAnEarlierLoss`, `TestUptimeAndBilledBytesOutliveAWorkersRestart`.
