# A job that had repeated its upload with success was recorded as 74

**Found by** a model as tester. The job gave up a stalled upload, closed it, and sent all again on a new connection. After one suspension it exited with 0. Stet recorded 74, so a caller would repeat the job.

**Cause.** [An earlier fix](lost-last-bytes-behind-exit-code-0.md) turned 0 into 74 whenever a closed connection's bytes might be lost. Nothing outside a program can tell bytes that it has abandoned from those that it relies on, and a program can exit with 74 itself.

**Fix.** The code is the program's. The head has `unsent` beside it, which reaches `Inspect`, the feed, the command line and both packages. A restart that is undone keeps it.

| Choice | Why |
|---|---|
| The field is a flag | The far ends are in the actor's events, which are encrypted with it. The head and the feed are not |
| `stet wait`, and `wait` in the three clients, are new | There was no wait for an actor, only polling, and a caller who polls for 0 would now miss the loss. They poll `Inspect`, and fail with an error of their own |
| Below version 7 the code still becomes 74 | A controller of version 6 drops the field, and would show a plain success |
| E2B's protocol has only a message | It has no exit code for a sandbox, and a command's was never rewritten |

**Tests.** `TestAnUnconfirmedEndLeavesTheExitCodeAlone` was a known issue. Each test of last bytes now expects the code 0, the flag, and the wait's result. `TestLostLastBytesFollowTheirActorAndNoFork` follows the flag into the feed and through restarts.

## Attempt to break it

A model that had not written it ran the tester's script once, which got the code 0. By reading, a rollback clears the flag, an undone restart gives it back, and no view has it without an exit code.
