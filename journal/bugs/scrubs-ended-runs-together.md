# Two scrubs ended their nodes' runs together

Found by a model as tester. The scrub of metadata had brought it in.

**How it showed.** One bad bit in a table's footer on each of two nodes, and a scrub of both: both set their metadata aside, and the store had no quorum.

**Cause.** A scrub's find ended the run a second later. The running node had the footer in memory, and its next run could not read its own votes.

**Fix.** The node serves on until each of its groups has a majority of voters that serve and are not going too. It says that it is going before it asks, and backs off at random, so no two go together.
At first any listed voter counted. One run in four then lost a group, whose other two nodes had not yet applied the successor's promotion.
Waiting in the next run was the other idea. By then both have left their groups, and a node that waits also keeps `node recover` from working.

**Cost.** Beside a node that is down, the damage stays until that is back, or a read meets it.

**Left.** Two such nodes that restart by themselves still need a recovery.

**Test.** `TestNodesWithDamagedFootersTakeTurns`.
