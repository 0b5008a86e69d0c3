# A worker whose disk had failed kept its actors, answering and unsaved

**Found** by a tester of 13a1cdef. The worker's file system shut down, as XFS does at an I/O error. An actor that wrote no file answered on, each cut and move failed, and switching the host off undid all 70 s since.

**Cause.** A cut reads the newest page of the log and the events. That error failed the cut, and did not end the instance as a volume's does. The leader expels only for a stalled disk.

**Fix.** A log that cannot be read [ends its instance](a-lost-write-back-erased-saved-log-lines.md), so the actor fails over at its next cut.
The leader still expels nobody for a disk that fails. One that has only gone read-only lets a slow move finish, which an expulsion would turn into a loss.

**Cost.** The work since the last cut is lost, and reported. One unreadable sector in a log has the same effect.

**Test.** `TestALogThatCannotBeReadTellsItsOwner`.
