# Good blocks were dropped after a crash, and a scrub missed a lost file

Found by a model as tester, on real store nodes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After crashes, one bad bit in each copy of an object lost it, though the bits were in different blocks. | A segment that was open at a crash is scanned at each start, and the scan dropped a record with any bad block, as if torn. | The scan keeps it as *flawed*. That is no copy, so the audit repairs it, and it never hides a whole record. But its good blocks are served, and compaction leaves it alone. | `TestAfterACrashOneGoodCopyOfEachBlockIsEnough` |
| A node's file of shards was deleted. The scrub said 0, and the node was ready without them. | The first read forgot all shards of the file, and doubted only its own group. | Forgetting live shards is counted, wherever it happens. The count doubts every group, and goes into the scrub's answer. | `TestAScrubFindsALostFileOfShards` |
| A stripe that was planned before a node got its zone, and committed after, kept four shards in one zone. | A leader looked for crowded zones once for each layout. | Its routine passes do so too, until two lives of a plan have passed. | `TestAStripeThatWasPlannedBeforeAChangeOfZonesIsSpreadOut` |

**Cost.** Four or five more scans of a group's stripes after each change of members or leader.

**Left.** The first test at first saw nodes ready with their damage: the crash had also lost the unsynced applying of the put, so the first audit did not know the blob. The next audit, within 6 s, finds it.
A late stripe stays crowded until the next routine pass, 30 s at most.
