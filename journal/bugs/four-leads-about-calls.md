# Four leads about calls

A model as tester found these by reading. Each was then shown by its test.

| What showed | Fix | Test |
|---|---|---|
| `restart` and `rollback` ran an actor whose lifetime was over, which `resume` refuses | All three make the same check | `TestNoRestartOrRollbackRunsAnActorWhoseLifetimeIsOver` |
| The feed put a failover down to an earlier restart that had failed | The cause goes by the head's losses alone | `TestAFailoverIsNotPutDownToARestartThatFailed` |
| The longest `--interval` overflowed, so its worker was judged slow | The slack is subtracted from the age | `TestAnActorGoesUnsavedOnlyThroughItsWorkersFault` |
| The longest `--lifetime` overflowed, so the leader wrote its record four times a second | A timer is set for a year at most | `TestTheLongestLifetimeIsNotDueAtOnce` |
