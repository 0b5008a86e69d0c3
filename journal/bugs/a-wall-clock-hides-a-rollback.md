# A wall clock hid a rollback from a call

**Found by** `TestANewLeaderDatesTheLossOfASuspendedActor`, which once got a success in place of `aborted`. That was first put down to the test alone.

**How it showed.** A fork begins, another call rolls its actor back, and the only controller restarts. If the agreed time is then a minute ahead, the fork's repetition succeeds.

**Cause.** For a call that is older than the leader's process, [wall clocks dated the rollback](a-new-leader-blames-a-suspended-actors-loss.md). No step is needed: a new process goes by its own clock for its first seconds, and two clocks may differ by 2 s for good.

**Fix.** A head has the leader's boot ID and uptime in place of that time. Only a leader on the same boot uses it, and any other reports the rollback.

**Cost.** After a reboot, or on another machine with a new disk, a call can again get `aborted` for a rollback from just before it. The field `at` of version 6 is now `granted`.

**Read and found safe.** The calendar, its thinning and its file only ever make a date later. No failover was judged by a wall clock.

**A second way, in the test.** It computed `Stet-Waited` before it connected, so a slow connection made its call look younger. It now does that afterwards, as Stet's clients do. Which of the two caused the one failure is not known.

**Test.** `TestAStepOfTheWallClockHidesNoRollback` fails without the fix. Its controllers run in one process; no host's clock was stepped.
