# A rebuild fills the store

**Found by** a tester of the operator's tools. **Open** for a silent node.

**How it showed.** Four store nodes were about 75% full. The largest was dead for 10 minutes, or was removed. The other three went to 100%, said `ready`, and saved no actor, not even one of 64 KiB that did not grow.

**Cause.** Neither `Registrar.MarkAway` nor `ServeRemove` asked whether the others can hold the copies. A repair may take half of the reserve, and a small upload only a quarter.

**Fix for a removal.** It is refused while the others' room, as they have last told it, cannot hold the copies. It goes ahead if a node's room is unknown, or if the leaver's groups are moving already. Shards do not count. A dead node counts as it last was, so after data has been deleted its removal can be refused until its 10 minutes are over.

**Options for a silent node.** Neither has been built.

- Mark no node away whose copies do not fit. Then no group gets a third copy, although most could, and history that would have made room is not shed.
- Stop a rebuild's copies short of the room for checkpoints. A node must then tell those from the repairs of a group that is down to one sound copy, which its ledger does not.

**Tests.** `TestARemovalNeedsRoomForItsCopies`, and `TestKnownARebuildTakesTheRoomOfCheckpoints`.
