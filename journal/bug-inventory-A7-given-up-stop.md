# inventory A7: a stop that is given up can make a wait fail with `EINTR`

**Showed** in the test below, as an `epoll_wait` that failed.

**Cause.** The kernel queues an ignored signal for a traced thread, and wakes a sibling for it. A failed stop let the fragile threads go first, since it had seized them first.

**Fix.** A failed stop holds a fragile thread until its siblings have gone, for at most the stop's limit again. Sleepers that are stopped later in a pause also go fragile ones first. That gap is the likely cause of one failure of `TestASleeperThatWakesInThePauseSpoilsTheCut`, at a load of about 70, which 150 further runs before the change did not repeat.

**Cost.** A fragile thread's pause in a failed stop can be twice the limit.

**Not done.** A sibling that takes longer than that to stop, a killed `stet-tracer`, and a fence in a pause can still show. So can a signal from outside to a process of which only some threads are stopped.

**Test.** `TestAStopThatIsGivenUpLetsNoIgnoredSignalShow` fails without the order.
