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
actors gained nothing then; [with a real-time worker it does](#weights-are-not-enough).

**Decision.** Every role, the block servers and the watchdog set their threads to nice -10, and their session to -15 if they lead it.
The first covers hosts where the worker has a processor cgroup of its own, the second hosts with autogroups. A sandbox's init
goes back to 0. Controllers and stores are raised too, since on one machine a raised worker could otherwise starve its own lease.
-15 and not -20 leaves other programs on a developer's machine more room. I chose those two values by reasoning, and the
table does not measure them.

## What it may cost

On 8-core machines that also held the stores, hot agents' pauses were longer than the baseline's: in runs taken in turn, the worst of six was 14 to 116 ms against 10 to 42.
The raised priority is a suspect, since compression and the stores then run ahead of the agent. With the hot Python agent at half size, one machine for each run, median / worst of ten in ms:

| Build | Runs |
|---|---|
| As it is | 8 / 19, 16 / 41, 19 / 41, 31 / 50 |
| No raised priority | 7 / 11, 8 / 17, 8 / 29, 13 / 58 |
| Twice the memory for the stage | 11 / 44, 13 / 40, 19 / 34 |

The medians point that way and the worst values do not decide it, so nothing was changed. The cause turned out to be [the disk](one-disk.md).

## Weights are not enough

A weight gives a share, but a thread that wakes may still wait for a tick of 4 ms, and a pause is dozens of wakeups in a row.
We cut small trees on 8 cores beside 24 spinning sessions. Median / worst of 60 pauses, in ms, before tracing moved to `stet-tracer`:

| | 50 threads | 20 processes | 4 busy processes |
|---|---|---|---|
| No spinners | 4.9 / 6.4 | 7.2 / 9.7 | 3.9 / 8.1 |
| Weights, as above | 31 / 56 | 40 / 68 | 44 / 87 |
| Time slices of 100 µs for the worker | 31 / 64 | 36 / 76 | 41 / 72 |
| and for the paused actor | 19 / 64 | 40 / 84 | 40 / 76 |
| The paused actor's cgroup at 100 times its weight (boost) | 28 / 56 | 33 / 60 | 25 / 56 |
| Both kinds of slice, the boost, and the worker's session at -20 | 49 / 92 | 68 / 140 | 42 / 124 |
| The worker in `SCHED_RR` (rush) | 7.8 / 38 | 20 / 76 | 32 / 58 |
| **Rush and boost** | 4.7 / 15 | 8.4 / 21 | 11 / 24 |
| The spinners under `cpu.idle` | 5.2 / 12 | 8.2 / 14 | 8.0 / 20 |

`cpu.idle` is as good, but helps only against actors, and lets any other program on the host starve them. Making the paused actor real-time too
would leave it so after a worker's death; that was only reasoned about.

Then seven real programs (`fidelity/programs`, a cut each second, three deaths) ran on 8 cores beside ten spinning sessions, at a load of 25 to 40.
A run has 700 to 900 cuts. The range is over the programs' medians, and the counts are of pauses in the workers' logs:

| | Medians, ms | 50 ms or more | 100 ms or more |
|---|---|---|---|
| Weights only (7749f25), two runs | 43 to 103 | 517, 602 | 201, 263 |
| Boost, real-time tracers | 19 to 50 | 154 | 16 |
| Boost, rush, read shortly before the run ended | | 150 | 18 |
| All three | 12 to 36 | 29 | 4 |
| All three, two cuts at a time | 10 to 45 | 54 | 6 |
| **All three, with breathers (04a9aa5)** | 13 to 22 | 41 | 7 |

In the last run six programs had a p99 of 50 to 78 ms and asyncio 122. Five of the seven long pauses came in the first seconds, as all the programs started.

**Decision.** All three. Go does not let a pause choose its threads, so the whole worker is rushed, its compression too. That could take every processor from
the actor whose answer it awaits. So copying ahead gives way to a pause, and after 40 ms a rush stops for 8. Both are by reasoning.

At first the boost did not depend on the rush. The engine's tests, whose process is not raised, then had pauses of up to 1.7 s on 2 cores, and two failed.
We blame the boosted actor for starving its own worker. Now there is no boost without a rush, and nothing is real-time on a host with under 4 processors; we did not try the two apart.

A rush could at first [fail to end](bugs/a-rush-that-cannot-end.md). [Later](pauses-on-busy-cores.md) compression gave way to it, and [breathers grew](bugs/rushes-without-a-gap.md).

The weights on a host with cgroup v2 alone have not been tried.

**A wrong guess.** We first dropped rush and boost, because fifteen runs showed no difference between the variants. The switches were environment variables, which a local
cluster does not pass to its nodes: every run had both on.
