# record-6: an exited actor was shown without its exit code

**Found by** an independent tester who checked a record against the promises.

**How it showed.** While the store did not answer, `inspect` gave `exited` and no code, which Go's getter reads as 0. The job had failed.

**Cause.** The state comes from the index, and the code only from the head.

**Fix.** Such an actor is `unreachable` until its head can be read, and its reason says that it has ended. Keeping the code in the index would leave the same gap for every actor that ended under 3e6ac60.

**Cost.** A caller that waits for `exited` also waits for the store.

**Test.** `TestAnActorIsShownAsExitedOnlyWithItsCode` fails without the fix.

**Attempt to break it,** by an independent tester. The first case still fails, since it wants the code itself; the answer is no longer a false one. But `is_running` and `isRunning` took `unreachable` for running, and so said true of a sandbox that had ended.
Both packages now give `exited` for an actor that is unreachable on no worker, since they show no exit code. "A sandbox has ended also if its exit code is not known" tests each. The packages of 3e6ac60 say true until the store is back.

**Another attempt,** by a second independent tester. With two stores dead, an exited actor is `unreachable` with no node, which the packages now read as `exited`. By reading, every other `unreachable` names a node.
