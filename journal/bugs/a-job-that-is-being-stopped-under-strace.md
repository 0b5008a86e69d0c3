# A checkpoint failed a call of a job that was being stopped under `strace`

**Found by** a model as tester. A job was stopped and continued again and again. Its sleeps got `ENOSYS`, and `strace` lost step for good.

**Cause.** A debugger takes its thread back by a seize and an interrupt. In a stopped job the seize alone makes it trap, and the interrupt stayed pending. That second trap was taken for the start of the call, which was then never made.

**Fix.** The debugger has the thread trap once more, which leaves nothing pending either way. A cut is also tried again while a job is stopping and its debugger does not listen yet, since a detach would use up that thread's part in the stop.

A run of such a job, when stopped jobs were first saved, had missed this: its threads only waited in `read`.

**Cost.** One more trap in each pause for each thread that `strace` traces.

**Left,** by reading: if a sibling begins the stop just after a thread has been borrowed, that thread can run on until the next one.

**Test.** `TestACutFailsNoCallOfATracedThreadWhoseJobIsBeingStopped` failed before.

**Open,** from the same tester: a program that stops itself to wait for gdb is not saved after `continue`, before this fix too. The kernel counts it as stopped until a `SIGCONT`, and stops it again at each detach.
A cut would have to save that it runs in a stopped job. That was not tried. `TestKnownAStoppedProcessThatItsDebuggerHasContinuedIsNotSaved` shows it.
