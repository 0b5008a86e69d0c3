# An unread notice of a send made a connection not durable

**Found by** a model as tester.

**Showed** as a durable connection that a failover reset, after a send with `MSG_ZEROCOPY` whose completion was unread. Checkpoints had succeeded.

**Cause.** A socket's queue of errors makes it report `POLLERR`. The cut took that for a failing connection, and left it out.

**Fix.** `SO_ZEROCOPY` answers `ENOPROTOOPT`, as before Linux 4.14, so programs send with a copy. No call could put such notices back.

**Left.** Unread timestamps of sends, from `SO_TIMESTAMPING`, lie in the same queue. A socket that had the option before keeps it.

**Test.** `testdata/unavailable.c` of the engine failed without it.
