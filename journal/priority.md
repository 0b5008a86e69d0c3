# The roles outrank actors for processors

**Problem.** Sixteen real programs on one worker had median pauses of 70 to 480 ms, though the engine's own tests showed
a tenth of that. The machine was shared, with a load of 100 to 250 on 32 cores. A node full of busy actors is in the same state.

**Cause.** The tracer threads already ran at nice -15, and that did nothing. With autogroups, which most distributions turn
on, the scheduler first shares the processors among sessions, and nice counts only within one. The whole worker, with all its
cuts and uploads, weighed as much as one PostgreSQL backend.

**Options.** The suite in `fidelity/programs` ran with a cut every second, and the weights were changed under it in windows of
14 s, twice each. Pauses in ms, about 200 cuts a window:

| Weights | Median | p90 | Longest |
|---|---|---|---|
| all ordinary | 130, 98 | 273, 227 | 578, 607 |
| worker and block servers at autogroup nice -20 | 22, 25 | 65, 59 | 151, 137 |
| the same, and actors at -10 | 25, 35 | 68, 88 | 177, 168 |

My guess was that stopped threads, which must run to take their stop and their injected calls, waited longest. Raising the
actors gained nothing, so there is no boost for an actor during its pause.

**Decision.** Every role, the block servers and the watchdog set their threads to nice -10, and their session to -15 if they lead it.
The first covers hosts where the worker has a processor cgroup of its own, the second hosts with autogroups. A sandbox's init
goes back to 0. Controllers and stores are raised too, since on one machine a raised worker could otherwise starve its own lease.
-15 and not -20 leaves other programs on a developer's machine more room. I chose those two values by reasoning, and the
table does not measure them.

A processor cgroup for each actor would also keep an actor with many sessions from crowding its neighbours. I only reasoned about
it: this machine has that controller in a version 1 hierarchy, so the unified form could not have been tested.

## What it may cost

On 8-core machines that also held the stores, hot agents' pauses were longer than the baseline's: in runs taken in turn, the worst of six was 14 to 116 ms against 10 to 42.
The raised priority is a suspect, since compression and the stores then run ahead of the agent. With the hot Python agent at half size, one machine for each run, median / worst of ten in ms:

| Build | Runs |
|---|---|
| As it is | 8 / 19, 16 / 41, 19 / 41, 31 / 50 |
| No raised priority | 7 / 11, 8 / 17, 8 / 29, 13 / 58 |
| Twice the memory for the stage | 11 / 44, 13 / 40, 19 / 34 |

The medians point that way and the worst values do not decide it, so nothing was changed. Raising only the threads that hold a pause or renew the lease is untried.
