# An outage just after a start left an actor without cuts

**Found** by a tester of 13a1cdef.

**Seen.** The store failed in the moment after a moved actor's thaw. The actor answered for the whole outage with no cut, and a death undid all of that.

**Cause.** An instance has no spool before it has a writer, and the writer read the head and the generation again, after the thaw.

**Fix.** A new instance's writer is made of the head that its worker was given, and the generation that the rebuild has opened. After a takeover that is the index which the follower's upload has built, as the store has the cut in other packs. The first commit reads the head, as a resumed writer's does, and is fenced if that has moved on. No change of lease comes between the thaw and the writer.

**Tried first.** Making the writer within the thaw. An actor's own request for a checkpoint could then be cut before its relayed connections had started, and the work would be in the blackout. It follows the thaw as before, and waits for nothing.

**Cost.** None found: a start reads the head once as before, and its index once instead of twice.

**Not covered.** On a store that has been recovered, a new writer still spools nothing before its first commit has checked its base.

**Tests.** `TestAnActorThatStartsAsTheStoreFailsIsCut`, `TestANewInstanceIsCutBeforeItsWriterHasReachedTheStore`, `TestAWriterThatHasNotReadItsHeadIsFencedAtItsFirstCommit` and `TestAnOutageJustAfterAStartStopsNoCut`.
