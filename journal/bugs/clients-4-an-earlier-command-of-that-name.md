# clients-4: after a failover, `exec --session` gave the exit code of an earlier command

Found by an independent tester of the clients.

**How it showed.** Two steps ran under one session name, and the host died as the second began. The restored generation still had the first. `exec` attached to that and exited 0, for a command that never ran.

**Cause.** Every call that came back to a command knew it by its name alone.

**Fix.** A command's `started`, which a restore keeps, tells it from its namesakes. `Exec`, `AttachCommand`, `RunCommand`, `WaitCommand`, `WriteCommand`, `SignalCommand` and `RemoveCommand` take it, and give `not_found` for another command.
The Go client's streams and the packages' handles pass it. A controller learns it by itself for the streams and waits that it follows to another worker.

**Cost.** One field in each request, which 3e6ac60 ignores. A `WaitCommand` without it takes one more call to the worker.

**A wait by name.** `stet command wait` and the Go client's `WaitCommand` repeated their call with only the name. They now look up `started` first, which takes one more call. `TestARepeatedWaitGetsNoEarlierCommandOfItsName` fails without that.
The removal at the end of the Go client's `RunCommand` gives it too.

**Left.** `Exec` of an earlier client, and a call that has only a name and is repeated by a caller of its own making, mean whichever command has that name by then. `repeated-wait-finds-a-namesake.sh` shows it.
No server can mend that. A failover leaves no trace of the later command, so the repetition and the actor are the same as if the first try had meant the earlier one, and there the answer is right.
Refusing every repeated wait after a restore would break those callers, whom the manual of 3e6ac60 tells to repeat.

**Only reasoned about.** In the cursor it would have served earlier clients too, but a worker of 3e6ac60 refuses a longer one, which would end every `exec` that moves there in an upgrade.

**Test.** `TestACommandThatARollbackHasUndoneIsNotRunAgainNorMistakenForAnother` fails without it, for `Exec`, `RunCommand`, `AttachCommand` and `WriteCommand`.

**Attempt to break it,** by an independent tester. The case passes. The Python package and `exec`, of this release and of 3e6ac60, gave the right results through moves at each step of an upgrade, in both orders.
One wrong answer was found: [a repetition without a request id](a-repetition-starts-a-command.md).

**Attempt to break it,** by a later independent tester, for the wait by name. It held. `stet command wait` answered as that of 3e6ac60 does for a command that had ended, a missing one, an empty name and a suspended actor.
It found its command after a move and in a fork, and outlasted a rolling upgrade from 3e6ac60 and 105 s without the store.

## A repetition without `started` is refused if work was lost

"No server can mend that" was wrong: it cannot find the right command, but it can refuse. The harm to old callers came from refusing after any restore.
The controller now asks the leader whether the actor has lost work since the call began, by `Stet-Waited` against the instance's uptime and the head's `RanSince`. Only then does it set `started` to an instant at which no command began.
The worker so gives the first outcome if it has the request id, and else `not_found`. Without `Stet-Waited`, any loss in the head counts. The command is looked up before the question is asked, so that a loss in between is caught.

That holds for waits, attachments, writes, signals and removals. So that Stet's own clients never meet the refusal, the Go client looks up `started` before each of those calls, as do the packages before they kill a foreground command.
It costs a `ListCommands` for each, which a writer avoids by setting `Started`.

**Not chosen.** Comparing the command's start with the loss, as the study proposed: they are dated by two machines, and a command that was started after the loss may be a namesake too.

**Test.** `TestARepetitionWithoutStartedGetsNoEarlierCommand` replaces the known script, and fails on 235eed42.
