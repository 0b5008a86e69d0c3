# A stopped process that gdb had continued was not saved

**Found by** a model as tester. A program stopped itself to wait for gdb. After `continue`, every checkpoint failed.

**Cause.** The kernel counts such a job as stopped until a `SIGCONT`, and stops its threads again at each detach. A cut took that for a stop under way, and waited for its end.

**Fix.** A cut tells the two apart: no thread has yet to take its part. It saves the job as stopped, and the thread as its debugger has it.
An attach to a stopped job traps once before its own `SIGSTOP`, so the debugger leads the thread one stop further. An interrupt there looks just like the job's stop, so a seized thread is halted by a harmless signal instead.
Earlier workers would lose step at that attach, so such a cut needs version 6.

**Cost.** A few more reads of the kernel's memory and one of `/proc`, for each traced thread in a pause.

**Tests.** `TestJobControlUnderADebuggerIsSaved`, `TestGDBKeepsAStoppedProgramThatItHasContinued` and `TestAStoppedProcessThatItsDebuggerHasLedToACallIsSaved`, the former known test, failed before.

## Held at the job's stop itself

Before that `continue`, gdb holds the process at the job's stop, which has no siginfo. That was refused at first.

**Fix.** The debugger passes the `SIGSTOP` of its attach on, which makes that very stop. It also asks each sibling to stop once more. So these threads go back first, while the others are not with their debugger, and each then takes the part that a later one has asked of it. A seized thread is at that stop after its interrupt anyway.

**Tests.** `TestJobControlUnderADebuggerIsSaved/held_attach` is the former known test. `TestGDBHoldsAStoppedProgramThroughMoves` has four threads.
