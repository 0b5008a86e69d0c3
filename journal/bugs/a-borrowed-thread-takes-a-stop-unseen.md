# A borrowed thread took a stop that its debugger never saw

**Found by** a model, from a lead. It cut two actors without a break for 40 s, and moved them after every 25 cuts.

| Actor | Before | After |
|---|---|---|
| Under `strace -f`, a parent stops and continues a job of four threads | A thread ran while the parent had been told that the job was stopped, within 50 cuts | Right through 946 cuts and 2,801 stops in three runs |
| Under gdb, four threads keep meeting a breakpoint | gdb halted with "received signal SIGSTOP" | Right through 8,232 breakpoints |

**Cause.** A pause takes a thread from its debugger, and has it make calls. No mask blocks `SIGSTOP`, or a thread's part in a stop that a sibling begins. So the thread took either unseen, and the debugger then resumed it.
gdb stops threads by sending each a `SIGSTOP`, which stays pending in one that meets a breakpoint first. A pause let that stop the whole job.

**Fix,** in `tracee/debugged_job.go`. The debugger takes gdb's `SIGSTOP` before the loan, the cut notes it, and it is sent again afterwards. Any other that is pending is waited out.
A thread that has joined a stop during its loan gets a `SIGSTOP` as it goes back, which its debugger passes on.

An interrupt would have given a seized thread the exact report. But the kernel drops a pending one at any other trap, such as the end of a call. That was only reasoned about.

**Cost.** `strace` can show one more `SIGSTOP` for such a thread. gdb's repeated one has no sender's pid.

**Left,** by reading: after a pause that is given up, a sibling that was not borrowed can begin a stop in the instant in which a thread is being led back.

**Tests.** `TestATracedThreadMissesNoStopThatBeginsInAPause/seize` and `TestJobControlUnderADebuggerIsSaved/stop_waits_attach` failed before.
