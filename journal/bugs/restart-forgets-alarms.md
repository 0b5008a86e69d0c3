# After a worker's restart, a timed wait lasted its whole timeout again

Found by an independent tester of system calls.

**How it showed.** An actor with `--interval 60s` was moved 9 s into a wait of 16 s, and its worker then restarted. The wait took 26 s.

**Cause.** A call that a stop or a restore has restarted waits its whole timeout, and the worker ends it by an alarm. Those were only in the worker's memory. The next worker found them again in its first cut, which may be far off.

**Fix.** After each pause that changes the alarms, they are noted in the sandbox's directory, and the next worker sets them when it attaches. An alarm checks that its thread is still in the call, as before.

**Only reasoned about.** A stop of each actor at a restart would find them all, but pause actors that have none. A cut at once would go against `--interval 0`.

**Cost.** One small file is written after such a pause, unsynced, and nobody waits for it.

**Left.** A worker that is killed just after a pause, or has a full disk, or is of 3e6ac60, leaves no note. Nor does an alarm ring while no worker runs. `TestKnownAKilledWorkerLeavesNoAlarms` shows the first, by taking the note away.

**Test.** `TestARestartedWaitEndsOnTimeUnderTheNextWorker` failed without it, after a move and after a stop.

**Attempt to break it,** by an independent tester. Twelve threads repeated six kinds of wait, through a move, a checkpoint or a resumption, and then three restarts of the worker.
That showed a fault of the fix: an alarm that had rung stayed in the note. The next worker rang it again, and so restarted the timeout of a restored thread's later `epoll_wait`, `sigtimedwait` or `recv`. Waits of 13 s took 25 s.
An alarm now leaves the note once it is over, and all 214 waits of the same run ended on time. The test above also waits for an empty note, and failed without that.
Only reasoned about: a worker that is killed just as an alarm rings still leaves it.

Another tester moved 1,500 threads in `epoll_wait`, and took a checkpoint while their alarms rang. No wait failed, none was early or more than 0.6 s late (0.7 s on 3e6ac60), and the note was empty afterwards.

## The note is gone

The note could be missing or stale, and the truth was elsewhere all along: each such wait has its deadline in the tag in its `orig_ax`. A worker now reads those from the kernel's memory when it attaches and after a thaw (`FindAlarms`), and stops nobody.
An alarm also checks the tag before it rings, where it counted switches. So it cannot ring into a later wait, and the alarms of sleepers that a pause left alone, which have no tag, no longer stop them. Without BTF it counts as before, and an attach stops the tree for a moment.

`TestARestartedWaitEndsOnTimeUnderTheNextWorker` is now the known test too, as no note exists. Its wait for an empty note went with the note. A sandbox of the release before may still have that file, which is removed with it.
