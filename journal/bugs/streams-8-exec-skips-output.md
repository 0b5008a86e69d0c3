# `exec` skipped output beside another reader

**How it showed.** With `command wait` beside it, `exec` gave 34 of 60 MB and exit code 0.

**Cause.** The command could run ahead of the fastest reader, whoever that was.

**Fix.** A reader is an owner or an onlooker. Onlookers set the pace of a foreground command only once it has had no owner for 10 s, counted afresh on each worker. `exec` fails at its end if output was no longer kept.

**Cost.** `command wait` on a command with much output, whose `exec` has just left, stalls for up to 10 s. So does an `AttachCommand` without `owner` that goes on after `RunCommand`.

**Tests.** `TestAnOnlookerNeverTakesACommandAwayFromItsOwner` and `TestExecOnABackgroundCommand`, which fail without the fix; `TestAnOnlookerReadsACommandThatHasLostItsOwner`. The case passes with all 60 MB.

**Attempt to break it.** The case passes again, and the tests of onlookers passed 15 times on two busy cores. Reading the code found nothing.

A later look found that the Go client's `Exec` told nobody of output that a failover had taken back, unless `Interrupted` was set. It now returns an error with the exit code (`TestAnExecWhoseOutputIsTakenBackFailsUnlessItsCallerIsWarned`, which failed before).
The command line keeps its warning and the command's exit code. The manual of 3e6ac60 promises both, and its example agent, which prints other text after a failover, would otherwise fail.

**Someone who did not write that** found no program that it breaks. `examples/agent` is unchanged since 3e6ac60, its Go driver uses `RunCommand`, and all four drivers pass a drain and a death.
A Go program that calls `Exec` without `Interrupted` does get an error where it got a silently doubled output; the exit code still comes with it.
That change made `TestEachClientsTransfersAreExactOrFail` weaker: the command line's warning excused any output. It now excuses only one that is too long, so lost bytes fail the test again.
That `stet exec` exits with the command's code after such a warning stays as the manual has it.
The test's earlier change is stricter about an upload that leaves no file. It no longer has a server exit in the middle of a reply, which no proxy could tell from a whole one without a length.

A third reader found that line (f8dfea8) stricter, and no cause of chance failures: after a gap the output goes on from a place no later than the reader had, so it is exact or too long.
It still excuses an output that both repeats bytes and lacks fewer, since it compares only lengths.
