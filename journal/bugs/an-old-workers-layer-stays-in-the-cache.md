# An old worker's faulty layer stays in the cache

**Found by** a tester of the fix to `ADD`.

**How it showed.** During an upgrade, a new leader built on a worker of 13a1cdef, whose `ADD` gave `/etc` away. Later builds reused that layer.

**Cause.** The cache's version is the leader's, and both releases report the same version of the cluster.

**Not fixed in code.** The leader cannot tell those workers apart. The changelog's step is to build such templates with `--no-cache` once every worker is upgraded. The next change of the cluster's version should go into the cache's key.
