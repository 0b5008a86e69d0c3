# A rollback by mistake destroyed the work

Found by a model as tester, on the unchanged programs.

| What showed | Fix | Test |
|---|---|---|
| 80 s after a rollback to the wrong label, no generation had the work | The head keeps the states that its last four rollbacks have left, for a day and outside the labels | `TestTheStateThatARollbackLeavesStaysForADay` |
| A rollback of an actor that could not be saved dropped its files, and succeeded | Its stop saves the files alone, as a restart's does. That generation, like an exit's that a rollback leaves, can be forked or rolled back to, and starts the program afresh | `TestARollbackKeepsTheFilesOfAnActorThatCannotBeSaved` |

**Cost.** Up to four more generations are stored for a day after rollbacks. A store that is three quarters full drops them with the other unnamed history.
They count against `--stored`. A model as tester showed that a rollback away from junk then left its tenant refused for a day. So [a forced rollback](a-rollback-drops-what-it-cannot-keep.md) that finds its tenant beyond the quota releases them.

**Still open.** If the store takes not even the files, the rollback goes ahead, and only `last_loss` tells. It should need a flag then.
