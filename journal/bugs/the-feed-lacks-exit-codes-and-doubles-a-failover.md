# The feed lacked exit codes, and doubled a failover

Found by two models as testers, on the unchanged programs.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| 13 of 15 jobs that were removed at once had no `exit_code` | The record took it from the head, 250 ms or more later | The note has the code from the read that found the exit | `TestTheFeedHasTheExitCodeOfAnActorThatIsRemovedAtOnce` |
| One instance had two `running` records with the cause `failover` | A new leader that heard neither the worker nor the store noted `pending` | No such note is made while the head cannot be read | `TestALeaderThatCannotFindAnActorRecordsNoNewInstance` |
