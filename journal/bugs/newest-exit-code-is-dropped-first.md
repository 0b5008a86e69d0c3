# The newest exit code was dropped first

**Found by** a tester of 13a1cdef. A long background job ended after 256 other commands of E2B's. Three commands later its exit code and output were gone, while older results stayed.

**Cause.** Commands that had ended were dropped in the order of their starts.

**Fix.** They go in the order of their ends, which a command's last note now has. One that release 7 has ended goes by its start.
A background command does not go sooner for having been read, since any number of readers may still come.

**Cost.** An optional field in the note.

**Test.** `TestALongJobThatHasJustEndedOutlastsThoseThatEndedBefore`.
