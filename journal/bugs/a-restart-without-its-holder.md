# A worker's restart lost its connections if `stet-sockets` was not there

**Found by** a model as tester.

**How it showed.** A durable connection was reset or hung after a restart of its worker, and curl's retry paid twice. The holder had been killed some time before, or was stopped, or the worker had been away for 130 s.

**Cause.** Only the next new connection replaced a holder that was dead or slow. A new worker gave it 2 s. And it ended after two minutes without a worker, while the actors went on waiting.

**Fix.** The worker looks each second, and as it stops. A new worker's call continues a stopped holder, and waits 10 s. A holder stays for as long as it has sockets and its path leads to it.

A closed socket that an actor has left behind can now time out while no worker runs. So the next worker writes its receipt as lost if the namespace has counted a timeout.

**Tests.** `TestAHolderThatHasDiedIsReplaced` and `TestAStoppedHolderAnswersTheNextWorker`. The long absence was checked only by the tester's script.

## Both die together

If both died within a second, or the holder while no worker ran, the sockets were gone, and nothing told of it. The next worker could not know which instances had any.

**Fix.** The worker keeps an inventory beside the holder's socket: the instances that have connections, and the far ends of the outbound ones. A holder that ends in good order removes it. A worker that finds the file and no holder fails each durable actor over, whose anchors still wait, and marks the far ends of the others as unsent.

| Option | Why not |
|---|---|
| A file for each connection | Two writes to the worker's disk in the path of every connection. The inventory changes only with the set of far ends, and is written in the background |
| One mark for each instance that ever had a connection | Every actor that had once called out would be marked unsent |
| Failing all actors over | That loses work, and connections that are not durable would be reset anyway |

None was built. The chosen way errs to both sides: an open connection is marked although its program can read the error, and one that was made in the last 20 ms before both deaths is missed.

**Tests.** `TestDurableConnectionsOutliveTheDeathOfTheirWorkerAndItsHolder` and `TestAnExitIsNoSuccessIfItsHolderHasDiedWithAClosedConnection`.

### Attempt to break it

A model that had not written it read the inventory and the exit's `GiveUp`, and ran no fault against them.

**A write that the disk refused was never repeated.** After a moment of a full disk, the file lacked a long connection for as long as the far ends stayed the same. It is now tried each second: `TestAnInventoryThatTheDiskHasRefusedIsWrittenLater`.

Two windows are left. A worker that is stopped before it has recovered its actors overwrites the last inventory. And a far end stays listed for up to a second after its last connection, which can only mark too much.
