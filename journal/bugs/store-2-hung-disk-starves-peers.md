# store-2: one hung disk makes the sound nodes refuse uploads

**How it showed.** A sound node took 481 uploads of 600 KiB, and then answered `SlowDown` to all.

**Cause.** Copies that queued behind a hung batch kept their upload's memory after it had been acknowledged. So did a large copy for the node's own disk, which the report did not name.

**Fix.** An upload that returns with copies outstanding purges them from the queues, and cuts a large copy off from its buffer. Only the one batch that has left still holds memory, about 4 MiB a peer.
A node that says that its disk is stuck gets no copies at all (store-1).

**Cost.** A large local copy that lags by 0.75 s is now dropped and repaired, as a remote one was.

**Test.** `TestCopiesForAHungDiskKeepNoUploadMemory`, for a peer's disk and the node's own, with 8 MiB of upload memory. Both fail without the fix. The case passes.

**Attempt to break it.** In a second look, on two cores, `TestALeaderWhoseDiskIsStuckGivesWayAndComesBack` failed once: a put hung for a minute just after the third node's restart.
An upload that begins while that node counts as silent chooses the hung disk, and waited for it though the node was back. It now gives up within 0.75 s once enough sound nodes answer, and the client repeats it.
`TestAnUploadLeavesAHungDiskOnceAnotherNodeIsBack` fails without that.
