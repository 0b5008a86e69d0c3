# clients-1: a command that a rollback had undone was run again

Found by an independent tester of the clients.

**How it showed.** A rollback came while `commands.run("rm -rf keep; sleep 4")` was under way. Both succeeded, and `keep` was gone again.

**Cause.** A `RunCommand` is repeated at the actor's next instance, since a failover may have undone its start. Nothing told a rollback from that.

**Fix.** A stream's first cursor now has the epoch, as the later ones had. A worker does not start the command for a cursor if its head lists a rollback since that epoch, and answers `not_found`. A command that the restored generation has goes on as before.
That serves all three clients as they are, also when they repeat the call at another controller. `RemoveFile`, `RenameFile` and `MakeDirectory` give `aborted`. Calls that only read are still made again.

**Cost.** One header from the controller. It takes a new controller and a new worker.

**Left.** A call of which the caller has heard nothing, such as an upload or a `StartCommand` that waits to be durable, can still take effect after the rollback. To its caller that is a call which came later.

**Test.** `TestACommandThatARollbackHasUndoneIsNotRunAgainNorMistakenForAnother` fails without it.

**Attempt to break it,** by an independent tester. The case passes. The command was refused after a rollback of a suspended actor, and after one that a suspension followed. It ran again after a failover of an actor with earlier rollbacks, and of its fork. It ran once through restarts of the worker and of all controllers.
One way broke it: [the head could forget the rollback](a-forgotten-rollback.md).
