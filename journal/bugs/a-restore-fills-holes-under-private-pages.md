# A restore filled the holes under private pages

Found by a model as tester.

**How it showed.** An actor had 180 of its 256 MiB in a private mapping of a memfd, whose own pages it had punched out. It was suspended, and each restore was killed for memory.

**Cause.** A write fault in a private mapping first brings in the file's page, and shared memory keeps that.

**Fix.** The restore punches the saved holes again after each MiB that it writes there, for memfds and the large files of a tmpfs.

**Cost.** One `fallocate` for each such piece.

**Test.** `TestARestoreKeepsTheHolesUnderPrivatePages`.

**Attempt to break it, by a model that had not written the fix.** Punching changed the time of a tmpfs's file. It is now put back, and the test checks that.
