# core-10: a reading of the monotonic clock can mix two hosts

Found by an independent tester of the core. **Open.**

**How it showed.** Of about 80 children that each held a `clock_gettime` under a handler at another instruction, one or two read a time 5.9 s in the past after a suspension of 5 s.

**Cause.** In a time namespace the vDSO reads the host's clock, checks its sequence count, and only then adds the namespace's offset. Between the last two, a restore gives an old reading the new offset.
A thread that a routine cut [leaves inside the vDSO](bug-known-4-clock-reader.md) has the same few instructions; that was not shown.

**Why it stays.** These were only reasoned about.

| Remedy | Obstacle |
|---|---|
| Start the call again, or correct its result | Its arguments are in registers that differ with each build of the vDSO, and a handler's frame can be anywhere in memory |
| Keep the old offset readable | Both calls read it from one page of the kernel's, which a namespace cannot change |
| Leave a stand-in with the old offset at the vDSO's address, as for another kernel's | The frame may be anywhere, so each restore of each process would add a copy and a jump, and a stand-in takes no thread that is inside |
| Have the replacement of `clock_gettime` check for a restore, as for processor time | It is put in by the first restore, after the call began |
| Step the thread out at the cut | A tracer's death would then kill the program, and it does not reach a handler's frame |

**Test.** `TestKnownAnInterruptedClockReadingMixesTwoHosts` holds a call at each instruction.
