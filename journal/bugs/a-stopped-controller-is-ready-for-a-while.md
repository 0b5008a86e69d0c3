# `node ls` shows a stopped controller as `ready` for 3 s

**Open. Found by** an independent tester of the operator's tools.

**How it shows.** A script wipes one controller, sees all nodes `ready` at once, and wipes the next. No quorum is left, until all their directories are emptied. No actor's data is lost.

**Cause.** A controller counts as ready for 3 s after its last announcement. Store nodes are asked directly.

**Not tried.** The leader could ask for each controller's health, which fails while it knows of no leader. Every `node ls` and status page would then wait for one that hangs, and a slow answer would show a live one as down.
The manual says to let the 3 s pass.

**Test.** `TestKnownAStoppedControllerIsReadyForAWhile`.
