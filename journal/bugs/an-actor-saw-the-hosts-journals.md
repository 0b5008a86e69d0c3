# An actor saw the host's journals

**Found by** `TestAnActorSeesNoBlockDevice`, whenever another test had a file system with a journal on a loop device, as those of hung disks do.

**How it showed.** The actor listed `/proc/fs/jbd2/loop0-8`.

**Cause.** [The covers](a-tenant-reads-its-neighbours-disks.md) left that directory out. No volume has a journal, nor has the test host's disk. But a usual host's has one, whose `info` counts the transactions of all its actors.

**Fix.** It is covered too. Plain actors and three kinds of sandbox that held it open were moved from a worker of 13a1cdef to a new one and back, and the other way round.

**Cost.** One more mount in each actor.

**Test.** `TestAnActorSeesNoBlockDevice` now mounts such a file system first, and fails without the fix.
