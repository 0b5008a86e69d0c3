# A lease on /proc/meminfo blocked every start on a worker

**Cause.** The actor owns that file of the worker's, so it may take a lease. The worker's open for writing waited 45 s for it, under the lock of the table of shares, which each start needs.

**Fix.** The worker opens the file without blocking and keeps it open, so that no lease can be taken. The table's lock is held over no system call. The boot id's file, which a restore writes again, is opened without blocking too.

**Cost.** One descriptor for each actor.

**Test.** `TestALeaseOnMeminfoHoldsNothingUp` fails after 45 s with a blocking open. In the case the failover now takes 3 s.

**Attempt to break it.** A second look read the other writes to files that an actor has mounted. They come before its start, or do not block. The case passes again, and the tests pass on two busy cores. Nothing was changed.
