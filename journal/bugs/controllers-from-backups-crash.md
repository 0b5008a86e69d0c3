# Controllers from backups crash

**Open:** `controllers-from-backups-crash.sh`.

**Found** when `test/clustertest` ended once with Raft's "need non-empty snapshot". The stack names no test. `TestTwoControllersFromBackupsCostNoActorAnything` is the one that fits, and the same story crashed real controllers three times of three.

**Cause.** Two members that have forgotten entries can elect one of them. The third then answers with a committed index beyond that leader's log. If the third leads first, both are found outdated, and no quorum is left to take them in.

**Weighed, and not built.**

| Way | Trouble |
|---|---|
| Drop such a message | Etcd has no hook between its transport and Raft. |
| Know a copy by its files' birth times, as the store does | A disk's snapshot keeps those. |
| A controller refuses peers' streams, and gives up its index, if most logs end before its committed index | It needs each log's end before etcd starts, and outdated members that may found a new index. This is the one to try. |

**The usual test** now starts the second only once the first is outdated or has caught up, so it no longer covers that election. Its assertions are the same.
