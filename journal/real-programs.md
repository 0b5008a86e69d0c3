# Judge fidelity by programs that check themselves

**Problem.** Tests of one kind of state find the faults that their author thought of. We needed programs that we did not write,
and random combinations that nobody would.

**Decision.** A program works in laps and checks each lap by its own means, so a wrong restore ends it in the same round.
All share one worker, so a round costs one death. The harness knows nothing about any of them; a new one is a directory.
The generator keeps its model in private memory and its subject in the kernel, so a cut that is not of one instant shows as a difference.

## What each found

| Test | Fault | Outcome |
|---|---|---|
| Generator | A deleted name with another hard link, in a system directory, could not be restored in 7 of 8 seeds. An overlay's directories and files can have the same handle. | fixed |
| Generator | A `flock` that only a mapping holds is lost. | [fixed](mapped-locks.md), at the second try |
| Chromium, multiprocessing | On an overloaded host the stop's time limit was never enough, and checkpoints failed. | fixed |
| make | A tracer thread of our own that was ending was taken for a debugger. | fixed |
| All | The worker had no priority over actors. | [fixed](priority.md) |
| AddressSanitizer | Its leak check attaches to its parent, and got `EPERM` from a cut. A loop of such attaches failed 52 times in 300 cuts. | [fixed](stopping-the-tree.md#the-programs-own-ptrace) |
| The build, 10,000 cuts | Once, the compiler found no `stdio.h`. It drops an include directory with the device and inode number of another, and each new overlay numbers its directories from one. | a restore now takes other device numbers; a test showed the clash in 3 of 4 runs before, though I did not see it inside the compiler |
| Generator, under load | A process whose parent exited during the stop was left out of the cut. | [fixed](stopping-the-tree.md#an-orphan-that-no-list-showed) |

## False alarms

Two failures looked like corruption and were reproduced without Stet. In CPython, a pool's thread that starts a process races with
`join` for a child's exit code. In the generator, a fork could catch another thread's `pthread_exit` half done, and the child aborted
or exited with 127 in the loader.

The first run of 9,276 cuts of a build proved little: each build ended within six cuts and a restore came at the tenth, so there was
one restore in all. The test now counts cuts across builds.

## Not explained

While the overlay fault was being fixed, one run of the generator found a shared mapping in a system directory that differed from its
model, and some ended with `SIGSEGV`. The `pthread_exit` race would fit the latter, but 285 runs of it without Stet gave only the other
two endings. Neither came back in 70 seeds at the commit of that fix, or later in 120 seeds confined to a system directory
(9,474 cuts, 2,400 restores) and 100 more with six times the mappings (1,500 restores).
Nor did they in about 1,670 more seeds on overloaded virtual machines, over a quarter of them short of memory, which did find lost locks and a missed orphan.

**The mapping has since been reproduced.** The overlay fault was two: a directory could be taken for a file, and the other name of a deleted file was looked up after the pause, when the actor could have renamed it. The fix, 1db86b57, mended both, and the first hides the second.
Its parent was run with that day's generator, on seeds in a system directory, with 15 restores each:

| Build | Seeds | Outcome |
|---|---|---|
| As it was | 60 | 58 failed; those that were looked at, in the restore, on the first fault |
| The same, and the generator makes no hard links | 80 | All passed |
| Only the first fault mended | 40 | 13 restores found no such name, and 2 cuts no path. 12 seeds got a descriptor of another file, **1 a shared mapping that differed from its model**, and 1 `SIGBUS` |
| 235eed42, with today's generator | 200 | All passed, in 11,888 cuts and 3,000 restores |

So a half-finished fix gives exactly that symptom, and no commit since has the cause. The tree of that moment was never committed, so this shows a sufficient cause and not that run's own. No `SIGSEGV` came back.

Two tests each failed once, and got a fix for a guessed cause. Stress runs did not confirm either guess: `closed_peers` passed 3,071 times with its fix
taken out and 3,609 times with it, and `system_watches` passed 428 times.

## Twenty rounds under pressure

Three runs failed for reasons that were not Stet's.

- **The machine's disk.** A local cluster keeps three copies of a minute's history on it, and a pressed program spills all its memory there. With 20 GB free, four to eight programs ran it short between rounds 4 and 14. The suite now runs in groups.
- **A lost report.** The pressure step wrote to the program's standard output, which a shell function had just redirected.
- **IPython's own timeout.** It gives up on a flush after 10 s, and the pressure step had stopped it for that long.

Trying other ordinary programs by hand found three lasting blockers. Valgrind [has no vDSO](injecting-system-calls.md). `PR_SET_MDWE` keeps injected code out, and is now unavailable.
A full queue of signals, half a million on that host, stalled a move for minutes: `PTRACE_PEEKSIGINFO` walks the queue from its head for each entry. Commands now get a limit of 8,192.
These stay refused by name: `gdb` at `catch fork` or `catch exec`, a debugger on a stopped job, `strace --seccomp-bpf`, `strace` of a process that has changed its user, and a process at its `RLIMIT_AS`, `RLIMIT_DATA` or limit on mappings.
