# The feed told an old failover again

**Found by** a model as tester. An actor had failed over. Its worker was later cut off until it was `pending`, and it went on there in the same epoch. The second `running` had the cause `failover` too, and once `move`.

**Cause.** The cause went by the epoch, and by the last request, for every record of `running`.

**Fix.** A record remembers the last epoch that has run, and only an instance's first gets a cause.

**Test.** `TestOnlyAnInstancesFirstRecordHasACause`.

**Left.** A second tester showed that a move which Stet chose is put down to a user whose own was refused shortly before. Nothing notes that a request is over, so it stands until the next state or record of use. No total is wrong.
No fix was tried. The leader could say in each note of a state whether a request has led to it. `feed-blames-a-refused-move.sh` shows it.
