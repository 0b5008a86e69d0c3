# streams-5: a planned restart failed the commands that were being followed

**How it showed.** After SIGTERM to a worker or controller, `exec`, `command wait` and `logs -f` ended with "context canceled". After SIGKILL they carried on.

**Cause.** Handlers' contexts derive from the server's. They woke and answered `canceled` before the connections were closed, and a client repeats no call that has a verdict.

**Fix.** `rpc.NewServer` wraps every role's handler in `silentAfter`: once the server's context has ended, nothing more is written and the reply is broken off.
Callers see what they see after a crash, which all clients, also released ones, already repeat. Closing the connections first was not enough,
since a handler can also fail on another child of the role's context before the close has run.

**Cost.** A call that completes in the instant of the stop loses its answer and is repeated.

**Test.** `TestAServerThatIsStoppingGivesNoVerdict` in `internal/base/rpc` fails on 3e6ac60. The cases `planned-restart-fails-commands`, `planned-restart-ends-calls` and `controller-restart-ends-calls` pass.

**Attempt to break it.** The three cases pass again. In 100 restarts of `TestRestartingEveryNodeInTurnCostsNothing` in `test/e2e` no call failed, and `exec`, `exec -i`, `logs -f` and connections in both directions carried on exactly. Connections are ended before the only gateway or egress node is restarted, as those wait for them.

A later look found that a worker of 3e6ac60 still answers `canceled` as it stops, so its upgrade in place failed `exec` in 5 of 8 runs of `TestInputUnderWayArrivesOnceThroughAnUpgrade` with `-old`. Controllers now take a worker's `canceled` for a failure in passing unless they have cancelled the call (`TestAWorkerThatCancelsCallsAsItStopsIsAskedAgain`), and 14 of 14 runs passed. That needs the controllers to be upgraded first.
