# core-6: a checkpoint kills a sleeper whose filter lacks `restart_syscall`

Found by an independent tester of the core.

**Cause.** An interrupted `poll`, `nanosleep` or timed futex goes on through `restart_syscall`, which meets the program's filter.

**Fix.** The stop runs the filters on that call. If they object, the original call starts again and ends by an alarm, as in a restored thread. The same now holds for an ignored signal during a load.
After a fence the watchdog starts such a call again too, with its whole timeout. That way has no test.

**Cost.** One request for each filter, the first time that a filtered thread is stopped in such a call.

**Test.** `TestACutMakesNoSleeperMeetItsFilter` fails without it.

**Attempt to break it,** by an independent tester: it held through cuts, moves and fences, with `poll`, `nanosleep` and both kinds of timed futex. During a load it did not. An ignored signal that woke the sleeper, and that a sibling took, killed the process at the first resumption.
The escort now looks at the result of each such call, and brings filtered sleepers to rest before it ends. `TestAnIgnoredSignalMakesNoSleeperMeetItsFilterDuringALoad` fails without that.

**Attempt to break it,** by an independent tester of that second fix: it held. The case went through 10 resumptions, and filtered threads in `poll`, `nanosleep`, `futex` and `select` through 20, with an ignored signal each millisecond.
