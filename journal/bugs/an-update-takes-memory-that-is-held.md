# An update took memory that the actor held

Found by three models as testers, on the unchanged programs.

| What showed | Cause | Fix |
|---|---|---|
| An unreachable actor with 300 MiB got a limit of 64 | Only a `running` actor was saved first, so the limit was compared with an old generation | The update waits until the actor runs, rests or plainly cannot start |
| An actor grew during the update's checkpoint. It and its forks held 100 MiB each, and counted as 24 | The worker kept the higher limit, and told nobody | It says so. The update then puts the old limit back and fails, and the difference counts against the quota until the call ends |
| The same, if the leader dies in between, or a rollback races with the update | | The worker reports that surplus like the memory that restores add, which the quota counts. Every fork is checked for fit |
| An update hung for as long as the old worker's disk did | The call of the worker had no bound | It is repeated after 10 s, wherever the actor is then |

Lowering the limit on the worker first would close the window, but an update that then failed could have had the actor killed.

**Cost.** Each fork reads its parent's head once more.

**Tests.** The three of `clustertest/resize_test.go`, and `TestMemoryThatALowerLimitCouldNotTakeIsASurplus`.
