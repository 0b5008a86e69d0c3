# Measuring a slowdown to one point

**Problem.** The targets are 2% for a typical agent and 10% for a hot one. One run with cuts against one without was good to five points, as the machine's speed drifts that much.

| Option | Verdict |
|---|---|
| Short windows with and without cuts, on one agent | Reasoned only. Pages stay protected after the last cut, so the windows without would have its faults. |
| The agent's own processor time | Reasoned only. It misses emptied caches and waits for a processor. |
| **A twin that is never saved, at the same time** | Built, in `stet bench --cost`. Drift cancels. The two exchange their halves of the processors ten times a second, so unequal processors cancel too. |

Each lap of 6 s gives a figure, and the laps a standard error. We did not race two unsaved twins, so a bias between two processes is not ruled out. The twin shares the host, and so what saving costs any neighbour does not count.

## Figures

A C agent of 1 GiB with 200 MiB of files, on AMD EPYC, four laps a run, the builds in turn. The typical one's cluster had 4 cores and the hot one's 8. Five clusters shared the machine and its one disk.

| Slowdown, % (standard error) | 605e9d0e | 4f1a011f | Target |
|---|---|---|---|
| Typical | 1.0 (0.7), 2.1 (1.3), 0.6 (0.2) | 2.0 (0.8), 1.7 (0.8), 1.0 (0.4) | 2 |
| Hot | 10.5 (5.6), 18.0 (4.4), 12.3 (3.8) | 9.2 (2.4), 7.0 (1.1), 3.7 (0.7) | 10 |

A typical agent is measured to about a point, and a hot one needs more laps than four. On a busy Xeon, typical ones read 1.3 (0.3) and 2.8 (0.7).
So the earlier 3 to 5% was probably the method. The builds differ in all of those days' changes, and the hot row's gain is not traced to one. Node and Python were not measured.

**Write faults, scans and copies ahead were left as they are.** In the profile of a hot C agent, faults were under 0.5% of its time, since [its regions stay open](hot-cuts.md). What it lost was its processor: on three cores it got 0.58 of one.
On saturated cores, saved spinners got a fifth less time than unsaved ones beside them, also after [the fix to init's priority](pauses-on-busy-cores.md). We did not find why; each pause's waking places them anew.
