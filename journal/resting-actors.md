# Knowing that an actor has not changed

**Problem.** Six in ten actors are idle, and a cut every second would cost as much for them as for any. The answer must be sure: a wrong "unchanged"
leaves work unsaved for as long as the actor then sleeps, while its age shows as zero.

| Evidence | Verdict |
|---|---|
| The cgroup's processor time | Sure once it has a baseline. But every thread runs once after a cut, to restart its call. |
| Context switches and `/proc/PID/syscall` | A call that returns at once lets the thread work and sleep again in the same call, with the same counts. A test does just that. |
| Written pages | The kernel writes each thread's rseq area as it resumes, so something is always written. |
| A tag in the upper half of the call's number | Chosen for the baseline. The kernel keeps it through a restart, and a new call has none. |

So the first check reads each thread's saved registers from the kernel. If all sleep with their tags, none has run its program, and the processor time of that moment is the baseline.
A handler under `SA_RESTART` keeps the tag, so what can send a signal is checked apart: one that was pending at the cut, the next timer, the worker's own
commands and streams, and the counters of the actor's network devices. Those also cover input that wakes nobody.

An old cut is restored with its clocks advanced by the wall-clock time since. Timers and tagged waits are deadlines on those clocks. `select` and `ppoll` keep their time left in the program's memory, so an alarm corrects that at their deadline.
