# The feed told an old failover again

**Found by** a model as tester. An actor had failed over. Its worker was later cut off until it was `pending`, and it went on there in the same epoch. The second `running` had the cause `failover` too, and once `move`.

**Cause.** The cause went by the epoch, and by the last request, for every record of `running`.

**Fix.** A record remembers the last epoch that has run, and only an instance's first gets a cause.

**Test.** `TestOnlyAnInstancesFirstRecordHasACause`.

## A refused move was blamed for Stet's own

A second tester showed that a move which Stet chose was put down to a user whose own had been refused shortly before. Nothing noted that a request was over.

**Fix.** The scheduler marks a move that no request and no drain has asked for. The actor's next note then ends whatever was asked before.
Noting that no request is open would have been simpler, but a new leader knows of none, and would have denied users their moves.

**Left.** The mark is lost if the leader dies during that very move.

**Test.** `TestTheFeedBlamesNoMoveOnARequestThatIsOver` fails without the fix, and the tester's script passes.
