# known-8: a restarted worker finds its directory locked

**Showed** as a new worker that exited with "another worker uses the directory".

**Cause.** A child of the killed worker, between `fork` and `exec`, still had a copy of the locked descriptor.

**Fix.** The worker tries for the lock for 10 s. A POSIX lock was considered and not tried: the child also has the listening socket, so the wait is needed anyway, and such a lock would not exclude a worker of the last release.

**Cost.** A second worker on a directory that is really in use fails after 10 s, not at once.

**Test.** `TestAWorkerWaitsForTheLastOnesChildToLetGoOfTheDirectory`.

**Attempt to break it.** The case passes again, and the scripts for [restarts-4](restarts-4-restart-without-store.md) never met the lock. A worker that cannot end keeps it: see [guards-1](guards-1-one-actor-stops-all-cuts.md).
