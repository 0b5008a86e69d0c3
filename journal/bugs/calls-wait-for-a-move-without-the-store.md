# Calls waited for a move that could not begin

**Found by** the case `move-stuck-in-last-commit`, in the run of all cases at b960b87, on a saturated machine. With its target held for 6 s it failed 2 of 2 times on a calmer one.

**How it showed.** A move's source was cut off from the store. The actor ran, but for over 90 s it took no command.

**Cause.** The move had failed before its commit, and was begun again. Its first checkpoint then waited for the store, and calls on commands, files and logs wait for a move.

**Fix.** They do not wait for one whose source lacks the store, unless that is stuck in its last commit.

**Cost.** A call that comes in the 5 s before the leader hears of a stuck commit waits at the worker, as one that came just before the move does.

**Test.** `TestCommandsReachAnActorWhoseMoveWaitsForTheStore` fails without the fix.

**Read** by an independent tester, who did not run it and found no fault. An actor is `moving` only while its source runs it, so the answer has the source's address and epoch.
The gateway's two uses of `Locate` take that answer as "runs", which is true. If the store has returned and the leader has not yet heard so, a call can reach the source in its last cut, as under Cost.
The test starts one command. It does not let the move go on, or try files and logs.
