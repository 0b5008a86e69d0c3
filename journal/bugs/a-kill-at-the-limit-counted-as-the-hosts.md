# A kill at an actor's own limit counted as the host's

**Found by** `TestOutgrowingTheLimitIsAKillOfItsOwnWithOrWithoutSwap`, which failed every time on Linux 6.18.44 with cgroup v1.

**How it showed.** A worker that restarted after an actor had outgrown `--memory` took the kill for the host's, which sends the actor back to its last generation.

**Cause.** A new watch judges earlier kills by the two `failcnt` files. The limits on memory and on memory with swap are equal, and a charge tries the second first. That kernel leaves `memory.memsw.failcnt` at 0, so neither file moves.

**Fix.** The high-water mark of the sum, `memory.memsw.max_usage_in_bytes`, takes that file's place. A charge that can kill asks for eight pages at most, so the mark is then within eight pages of the limit.
The mark alone would bring a new bug: raising `--memory` is what a user does after such a kill, and the old kill would be the host's again at the next restart. So a watch also notes the kills that it has judged, in an extended attribute of the group.

**Rejected.** The kernel's log alone: on a busy host it had been overwritten within a minute. A limit on the sum that is a little above that on memory: with swap the sum is met first all the same.

**Tests.** That test, and `TestARaisedLimitMakesNoEarlierKillTheHosts`.
