# known-8: a restarted worker finds its directory locked

**Showed** as a new worker that exited with "another worker uses the directory".

**Cause.** A child of the killed worker, between `fork` and `exec`, still had a copy of the locked descriptor.

**Fix.** The worker tries for the lock for 10 s. A POSIX lock was considered and not tried: the child also has the listening socket, so the wait is needed anyway, and such a lock would not exclude a worker of the last release.

**Cost.** A second worker on a directory that is really in use fails after 10 s, not at once.

**Test.** `TestAWorkerWaitsForTheLastOnesChildToLetGoOfTheDirectory`.
