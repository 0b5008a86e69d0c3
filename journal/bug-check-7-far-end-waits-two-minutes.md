# check-7: after a death in a move, a far end waits two minutes for its reset

**How it showed.** With seed 9802 at 03f29db, an egress node's planned restart took two minutes, for one connection. That connection's worker had been killed, and the actor ran elsewhere 1.5 s later.
The far end was reset 120 s after the kill. `docs/connections.md` says 6 s. No rule of the judge times this.

**Cause**, from logs and reading. The worker died in the last cut of a move, after `Set.Pack` had told the egress node to wait. That wait is `longPatience`.
The replacement's first connection would have ended it, but a node that is stopping takes none. An actor that makes no new connection should meet the same wait.

**Open.** No saved work is lost. It was seen once, and has no test.
