# `down` left actors' cgroups after a disk's failure

**Found by** a model as tester, whose worker's disk gave `EIO`.

**Cause.** Under cgroup version 1 an actor's processor group is outside its node's, and only the sandbox's record on that disk named it.

**Fix.** Its name follows from the actor's unified group, so it is removed with that.

**Test.** `TestDownRemovesTheCgroupsOfAnActorWhoseRecordCannotBeRead` fails without it, on a host with version 1.
