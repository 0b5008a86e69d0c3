# store-14: an old disk without a witness loses acknowledged writes

**How it showed.** Node 2 was down while 0 and 1 committed. Node 0 came back from a backup while 1 was off, and elected a leader with 2. All 48 objects were denied.

**Cause.** A starting node was content with whichever peers answered.

**Fix** (`company.go`). A node records the peers that are in touch, under a new stamp. One that stops says farewell, and is shown a stamp that no earlier copy has; one that crashes is dropped after 2 s.
A start waits until one of the recorded peers has vouched, or another disk answers for each, which is the operator's word. A node that stopped in good order need not wait,
if a file that it made then still has its inode and time of change. Copying files changes those.

**Cost.** Availability: if the only peer that was in touch stays down after a crash of both, the third node cannot stand in until the peer is back or started empty. A stop takes up to 0.5 s longer.
One new record, one file and one call, all of which 3e6ac60 ignores.

**What remains.** A block-level snapshot of a node that was stopped in good order is trusted, and so is a copy made within 2 s of a peer's crash if only that peer answers.
Waiting after every orderly stop too would close the first, but `TestOldDiskRejoinsAsNew` wants such a node to serve. If it happens, a replica that is sent another entry than one that it has applied leaves its group,
and its node's status names `node recover` (`TestAReplicaWithAnotherHistoryKeepsOut`). A leader that sends a snapshot at once still overwrites it unnoticed.

**Tests.** `TestAnOldDiskWaitsForAWitness`, `TestANodeThatStopsIsAWitnessOfEarlierCopies`, `TestFilesThatWereCopiedBackWaitForAWitness` and `TestAWitnessThatIsLostIsNotWaitedFor` fail without the fix. The case passes.

**Attempt to break it.** A second look restored a snapshot of a node that had stopped in good order, with the stale peer stopped before the snapshot and after it. Both served without a witness.
In the second order it is the *peer* whose orderly stop is trusted, so copied files were not safe either. No mark on a disk can tell a snapshot from the disk, so the mark is gone, and **every start waits for a witness**; this replaces what is said above of orderly stops.
`TestASnapshotOfAStoppedNodeLosesNothing` fails without that. `TestOldDiskRejoinsAsNew` asserted the bug: it wanted a node to serve in the very state of the first order. It now wants the node to wait, and is otherwise unchanged.
The cost: if nodes were stopped one after another, the last two must both return, or be started empty.
By reading, a witness that came back at another address was waited for without end, since the roster needs the waiting node's vote. Its pings now carry its address (`TestAWitnessIsFoundAtAnotherAddress`).
Still open: a peer that crashed at the time of the copy, or ran on cut off, vouches for it. The first looks exactly like a power cut of all after which two return. `TestKnownOldDiskWhoseWitnessSawNoMore` shows it.
