# The feed told an old failover again

**Found by** a model as tester. An actor had failed over. Its worker was later cut off until it was `pending`, and it went on there in the same epoch. The second `running` had the cause `failover` too, and once `move`.

**Cause.** The cause went by the epoch, and by the last request, for every record of `running`.

**Fix.** A record remembers the last epoch that has run, and only an instance's first gets a cause.

**Test.** `TestOnlyAnInstancesFirstRecordHasACause`.
