# A stopped process that gdb had continued was not saved

**Found by** a model as tester. A program stopped itself to wait for gdb. After `continue`, every checkpoint failed.

**Cause.** The kernel counts such a job as stopped until a `SIGCONT`, and stops its threads again at each detach. A cut took that for a stop under way, and waited for its end.

**Fix.** A cut tells the two apart: no thread has yet to take its part. It saves the job as stopped, and the thread as its debugger has it.
An attach to a stopped job traps once before its own `SIGSTOP`, so the debugger leads the thread one stop further. An interrupt there looks just like the job's stop, so a seized thread is halted by a harmless signal instead.
Earlier workers would lose step at that attach, so such a cut needs version 6.

**Cost.** A few more reads of the kernel's memory and one of `/proc`, for each traced thread in a pause.

**Tests.** `TestJobControlUnderADebuggerIsSaved`, `TestGDBKeepsAStoppedProgramThatItHasContinued` and `TestAStoppedProcessThatItsDebuggerHasLedToACallIsSaved`, the former known test, failed before.

**Open,** from another model as tester: such a process is still not saved before that `continue`, while gdb holds it at the job's stop itself. `TestKnownAThreadThatItsDebuggerHoldsAtItsJobsStopIsNotSaved` shows it.
That stop cannot yet be made again. By reading, an attach reaches it only with a `SIGSTOP` pending, and to deliver that one begins a new stop for the thread's siblings. No fix was tried.
