# A worker's restart lost its connections if `stet-sockets` was not there

**Found by** a model as tester.

**How it showed.** A durable connection was reset or hung after a restart of its worker, and curl's retry paid twice. The holder had been killed some time before, or was stopped, or the worker had been away for 130 s.

**Cause.** Only the next new connection replaced a holder that was dead or slow. A new worker gave it 2 s. And it ended after two minutes without a worker, while the actors went on waiting.

**Fix.** The worker looks each second, and as it stops. A new worker's call continues a stopped holder, and waits 10 s. A holder stays for as long as it has sockets and its path leads to it.

A closed socket that an actor has left behind can now time out while no worker runs. So the next worker writes its receipt as lost if the namespace has counted a timeout.

**Tests.** `TestAHolderThatHasDiedIsReplaced` and `TestAStoppedHolderAnswersTheNextWorker`. The long absence was checked only by the tester's script.

**Left.** If both die within a second, or the holder dies while no worker runs, the sockets are gone: `TestKnownAHolderThatDiesWithItsWorkerTakesConnectionsAlong`. A failover would save a durable actor's, but the next worker cannot tell which instances had any. That was not built.
