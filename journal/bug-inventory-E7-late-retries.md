# inventory E7: a failed cut is not tried again for a minute

**Open.** It showed as ages of 27 s at p99 on busy workers.

**Likely cause,** from reading. The scheduler waits for one interval at most. But the engine lets failed routine cuts stop an actor for 250 ms and then for 1% of its time, so one second of failed pauses puts off the next by 75 s. A requested checkpoint, a move and a suspension do not wait.

**Why it stays.** A cap on the wait would let an obstacle that lasts stop its actor for more than that share, which the manual promises and a test checks.

**Test.** `TestKnownOneSlowStopPutsOffRoutineCutsForAMinute` shows the 75 s.
