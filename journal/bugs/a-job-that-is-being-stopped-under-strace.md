# A checkpoint failed a call of a job that was being stopped under `strace`

**Found by** a model as tester. A job was stopped and continued again and again. Its sleeps got `ENOSYS`, and `strace` lost step for good.

**Cause.** A debugger takes its thread back by a seize and an interrupt. In a stopped job the seize alone makes it trap, and the interrupt stayed pending. That second trap was taken for the start of the call, which was then never made.

**Fix.** The debugger has the thread trap once more, which leaves nothing pending either way. A cut is also tried again while a job is stopping and its debugger does not listen yet, since a detach would use up that thread's part in the stop.

A run of such a job, when stopped jobs were first saved, had missed this: its threads only waited in `read`.

**Cost.** One more trap in each pause for each thread that `strace` traces.

**Test.** `TestACutFailsNoCallOfATracedThreadWhoseJobIsBeingStopped` failed before.

This left [a stop that begins during the pause](a-borrowed-thread-takes-a-stop-unseen.md) and [a stopped process that gdb has continued](a-stopped-process-that-gdb-has-continued.md), which have since been fixed.
