# A restart destroyed first, and undid from memory

Found by two models as testers, on the unchanged programs and in records of clients' calls under faults.

## Problem

| When | What happened |
|---|---|
| The worker was dead or unreachable | Success, on files that lacked a write. A follower's cut was thrown away |
| The store was full | The program was killed, nothing started, and the call hung |
| The program was mistyped | An unsavable actor was killed, a suspended one was resumed, a loss was invented, and an update in between passed the quota |
| The same, with a new leader or a halt | The actor was pending for good, without its old command |
| The last save failed, and the call was repeated | Success, with nothing restarted |
| The actor was pending for want of memory | It went on waiting for memory that it no longer had |
| A restart or rollback was repeated after a loss of the index | It was made again |

One goroutine took a checkpoint, killed the program if that failed in any way, asked for a rollback, and undid that with a second one. Only it knew the old command, and it looked for losses only if the actor was `running`.

## Fix

The scheduler takes every step, from the record and the head; `placement/restart.go` lists them. The call only makes the wish and reads the answer.

- **The program is tried before anything stops.** The stop carries the command. The worker makes a real `execve` in the running sandbox, and discards the child before its first instruction. Errors that the running processes cause, such as `ETXTBSY`, give no verdict, and nor does a trial that takes 10 s: a restart is how users rescue a wedged actor.
- **No program is killed.** If the processes cannot be captured, the worker freezes them and commits the files as an exit's. If the store refuses those too, it thaws them. `KillProgram` is gone.
- **The head has the way back**, in the swap that makes the restart. Any leader that gets "cannot run" for such a head takes it, also without an index. The call removes it before it reports success, and so does any commit. A program that was never loaded is no loss.
- **The head has the outcome** of the last 16 restarts and rollbacks, under a number that comes from the request id.
- **Losses** count from the baseline that a suspension has. A follower's cut is committed first, also for a rollback, which can be undone.

| Rejected | Why |
|---|---|
| Exit with 127 | It weakens the manual's promise |
| The way back in the index | A loss of the index would strand the actor |
| Looking the program up by `stat` | It misses a missing interpreter, a wrong format and the user's rights |

The simulator found one mistake in the first version: a rollback that overtook an untried restart put the old command back in the head, and not in the record. The record now takes its command from every read of the head.

## Cost

Heads have two more fields, which a worker of version 5 would drop. So a restart with another command is refused until an upgrade to version 6 is finished, and an unsavable actor on an old worker is not restarted.
At first all restarts were refused meanwhile. A model as tester showed that this shut E2B sandboxes that were paused without their memory, so the record now keeps the outcome too (`TestARestartWorksDuringAnUpgrade`).
The first version also did not save an actor whose program it refused, as the release before had; the checker of clients' records noticed. It does again.
A rollback of a hot actor whose worker has died now waits for its follower's upload. A restart makes one checkpoint fewer.

## Tests

`TestAFaultAtEachStepOfARestart` strikes with eight faults at every step, from four states, with a good and a missing program. `TestRestartsUnderRandomFaultsStrandNoActor`, `TestARestartThatCannotSucceedLeavesAnUnsavableActorRunning`, two stories of `TestACutThatALivingWorkerHasIsCommitted`,
the three tests of `clustertest/trial_test.go`, and on real actors `TestARestartKeepsTheFilesAndNoProcess` and `TestARestartKeepsTheFilesOfAnActorThatCannotBeSaved`.
