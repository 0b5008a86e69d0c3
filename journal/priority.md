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
