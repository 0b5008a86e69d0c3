# Three actors could take all of a host's terminals

**Cause.** Each actor's devpts mount allowed 1,024, and by default the kernel has 3,072 for all such mounts. It was found by reading.

**Fix.** When an actor first runs, and each second after, the worker sets its mount's `max`. An actor must leave twice as many as it has, and may take only a part of the free ones until the next look. A restore may still open 1,024.
A host with a large `kernel.pty.max` holds nobody back.

**What failed.** A fixed step of 64 let eleven actors overshoot together, and leave 25. The property test found it.

**Cost.** On a default host with many actors, one that opens over 64 terminals within a second gets `ENOSPC`.

**What is left.** Terminals that are open are never taken back.

**Tests.** `TestGreedyActorsLeaveTerminalsToTheOthers` for the rule, and `TestAnActorGetsNoMoreTerminalsThanItsShare` on a real mount with a few terminals. The machine's own were never used up.

**Attempt to break it.** A second look gave the property test up to 200 greedy actors, and it failed with a few dozen. The step now shrinks with the number of actors, and the last 256 terminals are for those that have under 8.
With 75 actors on a default host, one can open some 37 a second. An actor with 150 terminals was moved twice.
