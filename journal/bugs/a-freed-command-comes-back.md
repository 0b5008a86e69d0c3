# A durable command gave an earlier one's result, and never ran

**Found by** a model as tester of the clients.

**How it showed.** `RunCommand` with a chosen id returned, and the host died. The next call with that id and those arguments ran nothing, and gave code 0. So did `exec --session` with durable connections.

**Cause.** The exit was committed and the removal was not, so the failover brought the ended command back.

**Fix.** The removal of a named command waits for a commit whenever its exit code did.

**Cost.** One more commit for each. A command that is not durable can still come back, like anything else after the last checkpoint.

**Test.** `TestNoFailoverBringsBackADurableCommandThatWasFreed`.
