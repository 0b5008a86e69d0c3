# inventory A7: a stop that is given up can make a wait fail with `EINTR`

**Showed** in the test below, as an `epoll_wait` that failed.

**Cause.** The kernel queues an ignored signal for a traced thread, and wakes a sibling for it. A failed stop let the fragile threads go first, since it had seized them first.

**Fix.** A failed stop holds a fragile thread until its siblings have gone, for at most the stop's limit again. Sleepers that are stopped later in a pause also go fragile ones first.

**Cost.** A fragile thread's pause in a failed stop can be twice the limit.

**Not done.** A sibling that takes longer than that to stop, a killed `stet-tracer`, and a fence in a pause can still show. So can a signal from outside to a process of which only some threads are stopped.

**Test.** `TestAStopThatIsGivenUpLetsNoIgnoredSignalShow` fails without the order.

**Attempt to break it.** A second look found two more ways to `EINTR`. A failed stop let the fragile threads go after its limit, although their parent thread only lacked a processor, which a load of 70 makes likely. They now wait for such a parent, for up to 10 s. And a call in a sleeping parent traced it while its fragile siblings were left alone. Such an attempt now ends with `ErrExposed`, and the next stops them. `TestAStopThatIsGivenUpWaitsForALateParent` and `TestACallInASleeperLetsNoIgnoredSignalShow` fail without these. The failure of `TestASleeperThatWakesInThePauseSpoilsTheCut` that led to this look was [the test's own](sleepers-program-races.md).

A killed deputy and `TestKnownAFenceFailsAWait` show two of the remainders. The freezer alone fails an `epoll_wait`, outside any pause. Neither a deputy that was killed once the stop was complete nor a freeze at that point showed anything.

**The fence.** After a freeze the watchdog now traces each thread whose call has no timeout for a moment, and has that call restart. It does so beside its loop, and a thaw waits for it for 100 ms at most, never past a deadline. `TestAFenceFailsNoWaitWithoutATimeout` checks it. A wait with a timeout still fails: the freeze destroys what was left of that, and starting it again would make the timers of every event loop late, where they now only repeat the call. Reading it first would delay the freeze.

**A killed deputy** cannot be mended. The interrupt has made the call fail before the tracer can change its registers, and the kernel lets the thread go the moment that the tracer dies. No second tracer can be attached to take over.
Between the interrupt and the change of registers the only other outcome that the kernel offers is `PTRACE_O_EXITKILL`. That would trade an `EINTR`, which the call's manual page allows after any stop, for the actor's unsaved work and its connections. So this is defined behaviour:
`TestAKilledDeputyDoesNoMoreThanInterruptAWait` kills the deputy and its worker after each of 29 requests, and the program lives and sees nothing but `EINTR`.

**Attempt to break the fence's mending.** It held through eight freezes, with cuts and restores between them, of 140 threads in `epoll_wait`, `epoll_pwait`, `epoll_pwait2`, `sigwaitinfo`, `semop` and `poll`. A stopped job stayed stopped, and a signal that came during a freeze still ended its wait. Those threads took 7 to 73 ms, so a thaw that follows at once can come before several hundred are mended. The rest then fail as before.

**Why a wait with a timeout still fails at a fence.** The freezer has the call return `EINTR`, and its timer is gone before anyone may look. The deadline could be read from the kernel shortly before the lease ends. But a restarted call has only its original argument, so something must stop the thread again at that deadline.
That is the worker's alarm, and a fence is exactly when there may be no worker. Without it every such timer would be late by up to its whole length, where the program now repeats the call with the right one.

**An attempt to give the watchdog alarms** was dropped. For `epoll_wait` alone, it read when each sleep began just before the freeze, from `/proc` as a stop does without BTF. It restarted the call with a tag, and stopped the thread again at the deadline.
A wait of 3 s then ended on time through a fence, in 5 runs of 5. But the reading has to come before the freeze, which overwrites what it reads, and so lets the actor run past its lease.
It took 17 ms for 140 waiting threads and 69 ms for 1,000 (medians; at most 125 ms, under a load of 64 on 32 processors), and comes for one actor after another. A late fence is worse than an `EINTR`.
Not tried: reading shortly before the deadline, which misses the waits that begin after that, as those of a busy event loop do. The alarm's stop can also meet the worker's, and a new watchdog would lack the alarms.
The known test now runs a real watchdog, and checks the wait's length. It had frozen the cgroup by itself, so that no fix could have passed it.
