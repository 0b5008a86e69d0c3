# A rebuild fills the store

**Found by** a tester of the operator's tools.

**How it showed.** Four store nodes were about 75% full. The largest was dead for 10 minutes, or was removed. The other three went to 100%, said `ready`, and saved no actor, not even one of 64 KiB that did not grow.

**Cause.** Neither `Registrar.MarkAway` nor `ServeRemove` asked whether the others can hold the copies. A repair may take half of the reserve, and a small upload only a quarter.

**Fix for a removal.** It is refused while the others' room, as they have last told it, cannot hold the copies. It goes ahead if a node's room is unknown, or if the leaver's groups are moving already. Shards do not count. A dead node counts as it last was, so after data has been deleted its removal can be refused until its 10 minutes are over.

**Fix for a silent node.** The node that is to take its vote treats that group's copies as spare, and takes them only up to 85% of its room. That holds for new uploads too, or actors that rewrite their pages would fill it in the end.
The copies that wait do not count against the store's free room. They are no longer spare once fewer than two of the group's voters are alive and have room, or once an operator removes the silent node.
A voter's own repairs go on into the reserve, so a blob that is down to one copy still gets its second. That is why the ledger need not know of other nodes' copies.

| Option | Why not |
|---|---|
| Mark no node away whose copies do not fit | No group gets a third copy, although most could |
| Stop all third copies at 85% | A node would ask its peers about each blob, and a full store would mend no bad sector |

**Cost.** A store that would have been 85 to 100% full after the rebuild now keeps some blobs at two copies, and their nodes are not `ready`. Nodes of 13a1cdef still fill themselves.

**Tests.** `TestARemovalNeedsRoomForItsCopies`, and `spare_test.go` in `store`. The tester's case with a dead node now leaves the three at 84 to 86%, and its actor saved.
