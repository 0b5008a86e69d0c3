# Warming the target of a move

## Problem

In the [baseline](baseline.md) a move was a last cut and then a cold restore. Between real machines a full-size typical agent was silent for 3.6 s and a hot
one for 9.0 s, against targets of 1 and 5. The typical one then ran slowly for four more seconds, while it fetched 5 GB of files on demand.

## Options

| Option | |
|---|---|
| Send pages straight from the source to the target | Reasoned only. It saves one hop for the last cut, but that cut must be committed anyway before the handover, and it would be a second path for the same bytes |
| Restore early on the target, and patch the stopped tree with each round | Reasoned only. It would take filling memory out of the blackout, but every kind of state would need a way to be patched |
| Resume at once and load memory on demand | Reasoned only; see below |
| **Copy the actor's packs to the target's disk, and restore as usual** | Built |

The copy is a set of sparse files with the live frames at their own offsets. A read tries the file first, and uses it only if the frames' checksums hold. So
the copy needs no index, no lock and no trust: it can be partial, stale or deleted under a reader. The block server, another process, reads it in the same way.

The source commits in rounds and has the target fetch each one. It stops the actor after a round that took under 200 ms, or over three quarters of the one
before. Nothing slows a hot actor: its last cut is bounded by its memory, and a processor quota would have made pauses of its own.

## Result

Blackout in seconds, one drain each on the baseline's machines (loopback), with 2 GiB of files after and 5 GiB before for the typical pace:

| | C | Go | Java | Node | Python | shell |
|---|---|---|---|---|---|---|
| Typical, before | 0.92 | 1.33 | 1.22 | 0.85 | 0.79 | 0.91 |
| Typical, after | 0.51 | 0.73 | 1.04 | 0.59 | 0.55 | 0.51 |
| Hot at half size, before | 1.01 | 0.89 | 0.98 | 1.03 | 1.05 | 0.69 |
| Hot at half size, after | 0.62 | 0.88 | 0.72 | 0.74 | 0.55 | 0.57 |

Between real machines, over tunnels of 150 to 250 MB/s:

| Agent with 1 GiB of memory | Before | After | The whole move, after |
|---|---|---|---|
| Typical, Node | 3.6 | 2.2, 1.5, 2.3 | 7 to 10 |
| Hot, C (2 GiB of files before, 5 GiB after) | 9.0 | 5.4, 6.9 | 39 to 44 |

**Both targets are still missed there, and our guess was wrong.** We took the 2.1 s of a cold restore on those machines for network time. With every frame on the
local disk, the restores whose events we read still took 2.1 s, against about 0.5 s on a machine that had just freed as much memory. These virtual machines hand free pages back to their
host, and filling such pages was up to thirty times slower in the stage's own measurements, so that is the likely cause; we did not profile it. For the hot agent, most of the rest is
sending its last 500 MB to the store and back.

## Why memory is still loaded eagerly

With the store on the same machine, restoring 1 GiB to a first answer takes 0.6 to 1.3 s, of 10 s lost at a death. Loading on demand could save at most that, and only
for an agent that then touches little. It would need a page server that outlives the worker, follows forks and discards, and shares the userfaultfd that tracks writes. It was
not built. The case for it is the blackout above, where filling memory is now most of what is left.

The same copy could be kept on a likely successor, for failovers. That doubles a node's inbound traffic and disk use for the 2 to 5 s that fetching now costs. It was not tried.
