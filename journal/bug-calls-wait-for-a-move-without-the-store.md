# Calls waited for a move that could not begin

**Found by** the case `move-stuck-in-last-commit`, in the run of all cases at b960b87, on a saturated machine. With its target held for 6 s it failed 2 of 2 times on a calmer one.

**How it showed.** A move's source was cut off from the store. The actor ran, but for over 90 s it took no command.

**Cause.** The move had failed before its commit, and was begun again. Its first checkpoint then waited for the store, and calls on commands, files and logs wait for a move.

**Fix.** They do not wait for one whose source lacks the store, unless that is stuck in its last commit.

**Cost.** A call that comes in the 5 s before the leader hears of a stuck commit waits at the worker, as one that came just before the move does.

**Test.** `TestCommandsReachAnActorWhoseMoveWaitsForTheStore` fails without the fix.
