# fidelity-12: a debugger whose program was killed is never saved

**Showed** as "the debugger of pid N has yet to hear of its end", until gdb got its next command.

**Cause.** A zombie that a program traces counted as a passing state.

**Fix.** If SIGKILL has ended all threads of a process under a debugger of the tree, it is saved as one zombie with `Exited.Debugger`. The restore has that thread attach before it kills the process, so the debugger hears of the end first, even if it is not the parent.

**Cost.** The debugger hears of the process's end, but no longer of each other thread's. Such a generation needs format 4: 3e6ac60 would restore a plain zombie, which a debugger that is not its parent misses.

**Not done.** The documented refusals: gdb at `catch fork`, `strace` on a stopped job, and `strace -f su`. An exit or another fatal signal that a debugger has not waited for still counts as passing, unless [the debugger is the parent](a-traced-child-that-has-ended.md).

**Test.** `TestADebuggerHearsOfAKillAfterARestore` fails without either half.

**Attempt to break it.** A second look only read the change and ran its tests again, and found nothing.
