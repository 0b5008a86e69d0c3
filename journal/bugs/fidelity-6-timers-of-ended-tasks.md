# fidelity-6: a timer on the processor time of an ended task

**How it showed.** With a named clock, every restore failed with `timers: invalid argument`. With `CLOCK_THREAD_CPUTIME_ID`, as Go's profiler leaves it, every cut was refused.

**Cause.** The cut took a clock's task for granted, and guessed whose an unnamed one was.

**Fix.** The cut reads each timer's task from the kernel's memory, so it knows both whose time a live one counts and which are dead, also after a pid is reused. A restore makes the dead ones on the clock of a
helper process, which it then ends. So they are dead in the same way: they can be read and deleted, and `timer_settime` gives `ESRCH`. The restore also treats a named task that the tree lacks as ended, which is for generations that 3e6ac60 stored.

**Cost.** A new field, `Ended`. The other fields describe a silent timer. Without BTF, a timer that names no thread and signals none is still refused in a process with several.

**Test.** `testdata/state/ended_timers.c` failed without the fix. `timer-of-ended-thread.sh` and `go-profile-unsaved.sh` pass. By hand, an actor with such a timer that 3e6ac60 had suspended was resumed, and deleted it.

**Attempt to break it.** A second look found that the helper process did not fit an actor that was at its limit of tasks, so every restore failed. A restore now doubles that limit until it is over, and
`TestAnActorAtItsLimitOfTasksIsRestored` failed without that. The generator's `family.c` always has such a timer.

**Earlier workers.** 3e6ac60 would restore a live timer in its place, so such a state needs format 4.

**Attempt to break it,** by an independent tester, among workers of both releases: the timer was kept from the earlier worker, [as every actor is](placement-ignores-the-gates.md), and gave `ESRCH` after a move to an upgraded one.
