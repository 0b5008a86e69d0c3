# `wait4` forgot a child's time before a restore

**Problem.** After a move, `time make` reported only the processor time since. The kernel gives a parent the child's own clock, which a restore starts at zero. It was listed as reset, since "the parent is nearly always inside that call at the cut, past any replacement".

**Fix.** The replacement comes after the call. In glibc's `wait4`, which all of its `wait` family but `waitid` uses, each `syscall` is followed by a comparison of 6 bytes. That becomes a call, so a parent that sleeps there at the cut returns through it.
The parent's table has an entry for each child, with the past of all its descendants too, since their own parents' sums die with them. The code adds that to the result. If the child has ended it takes the entry, by a compare-and-swap that fails
if a restore has moved it, and adds it to the sum that `getrusage` and `times` read. A zombie's time is now read at the cut, from its `stat`.

| Option | Verdict |
|---|---|
| Replace the function's entry, as for the clocks | It misses the wait that is under way, which is the usual one. |
| Credit the parent at the restore | `time` would charge it to whichever command is running. |
| Credit a child that was reaped some other way at the next restore | The same. |

**Cost.** The table of a process with children is writable. Each zombie takes one more read of `/proc` in a pause. A descendant that becomes an orphan after the restore is still counted for its old ancestors, up to that restore.

**Test.** `TestReapingAChildCountsItsTimeBeforeARestore`, dynamic and static: a parent that waits through two restores, a second thread that waits, a stop, a zombie, a grandchild and a wait without a result. The zombie's check failed until its time was read.

**Open.** Go, musl and glibc since 2.41 make the call in a function that all calls share. After it nothing tells which call it was, and the registers need not hold its arguments. The last is from memory of its source; musl was disassembled.
A thread that is found in such a wait could be sent back to its start, to meet a replacement there. That was not tried. `TestKnownAnotherWaitForgetsAChildsTime` shows it. The children's sum in `/proc/PID/stat` lacks this time too.

**On a local cluster,** bash's `time` gave 12.0 s through three moves, for a Python grandchild and a musl program that each used 6 s. A program that reads all its clocks went from workers of 235eed42 to these, and no reading went back.
