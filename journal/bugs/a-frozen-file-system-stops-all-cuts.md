# A frozen file system stops the cuts and moves of actors that use no file (open)

**Found** by a tester of 13a1cdef. Under `fsfreeze` of its worker's directory an actor answered from memory, with no cut. Its move hung, and the expulsion undid 30 s of answers.

**Cause,** by reading. The instance's one goroutine writes to that disk with no deadline: `noteCommit`, the event of each commit, and the spool.

**Considered, and not built.** A deadline on `noteCommit` alone moves the wait to the event, whose log a cut must lock. And that note must come before the acknowledgment, or the next worker could lay a volume's changes over a generation that the store has gone back to. A follower is sent its cuts from the spool's files.
A fix needs all three to go on in memory, with a way to bar the next worker that writes nothing to that disk. The smaller way is to stop the answers of such an actor, which trades the loss for silence.

**Test.** `test/known/hosts/hung-file-system-stops-all-cuts.sh`.
