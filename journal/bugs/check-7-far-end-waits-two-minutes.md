# check-7: after a death in a move, a far end waits two minutes for its reset

**How it showed.** With seed 9802 at 03f29db, an egress node's planned restart took two minutes, for one connection. That connection's worker had been killed, and the actor ran elsewhere 1.5 s later.
The far end was reset 120 s after the kill. `docs/connections.md` says 6 s. No rule of the judge times this.

**Cause**, from logs and reading. The worker died in the last cut of a move, after `Set.Pack` had told the egress node to wait. That wait is `longPatience`.
The replacement's first connection would have ended it, but a node that is stopping takes none. An actor that makes no new connection should meet the same wait.

**Fix.** An instance that starts without inherited connections tells every egress node so, also one that is stopping. That resets the earlier instances' connections, as its first `connect` would have.

**Cost.** A new request, `POST /dismiss`, to each egress node at each such start, off its path. A node of 3e6ac60 answers 404, and a worker of 3e6ac60 sends none.

**If no replacement starts,** or the stopping node's name no longer leads to it, nobody tells it. So an egress node now asks a controller, every 4 s, about each instance whose connections have waited that long.
The controller reads the head, and applies the rule by which a forwarding worker resets: the actor is not active, or has lost that epoch or a later one. That costs a read of the head each time; a controller of 3e6ac60 answers 404.
`TestAFarEndIsResetOnceItsActorCannotComeBack` fails without it.

**What is left.** While the head still names the dead worker, because no other takes the actor, the two minutes remain. This wait is now the defined behaviour, since connections outlive failovers.
Take two runs that are alike until some instant: in one a worker then starts, and in the other none ever does. Promise 5 allows the first 60 s, and a durable connection must outlive it. So a reset before then is wrong in one of them.
The second minute is slack. `TestAFarEndWaitsWhileNoWorkerTakesItsActor` has the only worker come back after 12 s, and the connection carries on.
A model that had not written this argument checked it: the egress node cannot know the verdict before it hears the restored cut's claim, so it holds without `--durable-connections` too.
No byte is lost or wrong meanwhile, and it takes a second fault. Two fixes were thought through, and neither was built:
- A shorter wait that the source keeps renewing. It would reset connections that a slow target now takes over, and would not cover the target's death or a planned restart.
- Going by the leader's view of the worker. It also gives up on a worker that is only slow to restart, and that may still take its actors and their connections back.

**Test.** `TestAReplacementEndsTheWaitOfAnEgressNode` in `internal/node/relay` fails without the fix.

**Attempt to break it,** by an independent tester, for the egress node's question. After a rollback, the connections of the next instance lasted through two planned restarts and two moves. A wait of over 4 s for a living instance was checked only by reading.

**Another attempt,** by a second independent tester. A worker was cut off from the controllers and the store for 18 s, and then ran its instance on. The far end's connection lasted. The new test passed five times.
