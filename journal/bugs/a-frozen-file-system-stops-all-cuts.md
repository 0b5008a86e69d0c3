# A frozen file system stops the cuts and moves of actors that use no file (partly open)

**Found** by a tester of 13a1cdef. Under `fsfreeze` of its worker's directory an actor answered from memory, with no cut. Its move hung, and the expulsion undid 30 s of answers.

**Cause.** The instance's one goroutine writes to that disk with no deadline: `noteCommit`, the event of each commit, and the spool.

A trial build without the note and the events showed that nothing else holds a quiet actor on Stet's own store: it was moved with no loss.

**Fix.** A commit that has no change of the volume waits 2 s for its note and its event, which then go on in order behind it. The note exists so that the next worker lays the volume's changes over the right generation, and such a commit has none. The note comes first, so the write that hangs holds no lock of a log.

**Cost.** A goroutine for each commit. If the worker crashes during the hang and a recovery then loses those commits, the next worker goes on from the older head without noticing. It saves all memory again in any case.

**Left open.** An actor that prints hangs in its log's append, and one that is spooled in the spool's files, from which its follower is sent its cuts. Neither write can be known to hang before it does. Both would have to go on in memory, with a way to bar the next worker that writes nothing to that disk.

| Option for those | Why not |
|---|---|
| Silence the actor once its disk has stalled for 10 s | A disk whose first slow write takes that long would stop sound actors |
| Expel it sooner | A freeze of 22 s, which now loses nothing, would lose work |

**Tests.** `TestAnActorThatUsesNoFileIsSavedOnAFrozenFileSystem`, and for the rest `test/known/hosts/hung-file-system-stops-all-cuts.sh`.
