# Warming the target of a move

## Problem

In the [baseline](baseline.md) a move was a last cut and then a cold restore. Between real machines a full-size typical agent was silent for 3.6 s and a hot
one for 9.0 s, against targets of 1 and 5. The typical one then ran slowly for four more seconds, while it fetched 5 GB of files on demand.

## Options

| Option | |
|---|---|
| Send pages straight from the source to the target | Dismissed at first, as the last cut must be committed anyway. [Built later](#straight-to-the-target), and kept |
| Restore early on the target, and patch the stopped tree with each round | Reasoned only. It would take filling memory out of the blackout, but every kind of state would need a way to be patched |
| Resume at once and load memory on demand | Built, and kept for large actors: see [its page](memory-on-demand.md) |
| **Copy the actor's packs to the target's disk, and restore as usual** | Built |

The copy is a set of sparse files with the live frames at their own offsets. A read tries the file first, and uses it only if the frames' checksums hold. So
the copy needs no index, no lock and no trust: it can be partial, stale or deleted under a reader. The block server, another process, reads it in the same way.

The source commits in rounds and has the target fetch each one. It stops the actor after a round that took under 200 ms, or over three quarters of the one
before.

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

**That missed both targets there, and our guess was wrong.** We took the 2.1 s of a cold restore on those machines for network time. With every frame on the
local disk, the restores whose events we read still took 2.1 s, against about 0.5 s on a machine that had just freed as much memory. These virtual machines hand free pages back to their
host, and filling such pages was up to thirty times slower in the stage's own measurements, so that is the likely cause; we did not profile it. For the hot agent, most of the rest is
sending its last 500 MB to the store and back.

## Fixed costs

In a drain of 75 agents of 24 MiB between two machines of 2 cores, a restore took 270 ms at the median, and only 44 of them filled memory.
The block server and the sandbox's builder took 75 each, mostly to load and initialize the program.

| Change | |
|---|---|
| Both are launched when the target first hears of the move, or else beside the reading of the manifest | They touch nothing until they are given an actor |
| The sandbox's helpers run from their package's `init` | The packages after it took three quarters of their start |
| The local copy also holds the records and the last cut's blocks | The block server needs no store to mount. A new process knows of no dead store node, and would wait 2 s for one: our guess at the 2.8 s of the [large drain](fleet-drain.md) |

A restore then took 132 ms, and 158 in a later run. The blackout's median and worst went from 0.32 and 0.70 s to 0.19 and 0.36, and 0.15 and 0.30, by two clocks that may differ by tens of milliseconds.
Building the sandbox itself ahead was not tried: its root is the volume, which cannot be mounted before the last cut.

## Slowing a hot actor

At 300 MiB/s on tunnels, rounds never shrink, and the last cut took 4.2 to 4.4 s to upload. Now, if a round took over 3 s to save, one more follows under the engine's brake.
That ends with the worker, which a limit on the cgroup would not.

| C, 1 GiB of memory and 2 of files, between machines | Blackout (s) | The whole move (s) |
|---|---|---|
| Never slowed | 6.2, 5.5, 5.6 | 31 to 38 |
| One slowed round | 2.0, 2.2, 2.6, 1.7, 1.8, 1.6 | 29 to 46 |

This buys answers, not work: the agent crawls through a round of about 6 s to be silent for 4 s less. After either kind of move it did almost nothing for 7 to over 11 s,
while its files were written to the target's disk at about 300 MB/s. We did not profile that; those writes take one lock.

## Where the blackout went

With the target's memory decoded ahead, between machines of 8 cores, in milliseconds:

| | Last cut and upload | Index | Volume and sandbox | Processes | Commit and thaw | A client's longest wait |
|---|---|---|---|---|---|---|
| Typical, 200 MiB | 16 to 39 | 12 to 16 | 34 to 67 | 38 to 99, once 261 | 15 to 20, once 45 | 170 to 410 |
| Typical, 1 GiB | 21 to 42 | 13 to 24 | 39 to 68 | 150 to 280 | 17 to 21 | 330 to 450 |
| Hot, 1 GiB | 840 to 1,400 | 89 to 390 | 34 to 59 | 310 to 700 | 30 to 37 | 1,150 to 2,270 |

So a typical actor waits for the copy of its memory, and a hot one for its last change. One slowed round was not enough: it carries what was changed at full speed, and takes so long
that even a fiftieth of the rate leaves a second's worth. Slowed rounds now go on while they take over 1.2 s and shrink. The price is about 7 s of crawling in a move of 30.

## Straight to the target

The source gives each pack to the target's cache while it stores it. The cache was never trusted, so nothing else changed. Both ways were in one build, and took turns by epoch.

| | Read back from the store (before b7a0d93) | Sent straight |
|---|---|---|
| Typical Node, 1 GiB: the index (ms) | 18 to 38 | 9 to 31 |
| Hot C: the target's part of a round at full speed (s) | 3.0 to 3.5 | 1.3 to 1.6 |
| Hot C: the time that it crawls (s) | 8.8 to 10.8 | 5.6 to 7.7, once 13 with a round more |
| Hot C: a client's longest wait (s) | 0.56, 0.64, 0.71, 0.78 | 0.43, 0.51, 0.54, 0.57 |

Our earlier guess, that it saves only one hop of the last cut, missed the rounds: each is shorter, so less changes during it. It doubles what the source sends.
Overlapping the rebuild with the last upload as well was not built. It would save a typical actor about 10 ms.

## Applying only the last change

| Way | |
|---|---|
| Rebuild early, and patch the stopped tree | Only reasoned about. A process needs its sandbox, whose root is the volume, and a mounted ext4 cannot take another's blocks. |
| Fill a process outside the sandbox, and fork the actor from it | Only reasoned about. Its pages would be charged to the wrong cgroup, and its address space belong to the wrong user namespace. |
| Thaw at once, and load on demand from the decoded copy | Built in 08a2f5c, and removed |

On demand, the processes of a Node agent of 1 GiB took 39 to 74 ms, and once 166, against 130 to 200. But its client waited as long: 0.26 to 0.49 s against 0.31 to 0.39. A trace showed why. The agent
took 77 faults one after another, of 0.1 to 10 ms, until the load was over, and was then stopped again for its tracking. It would also lose work if its worker were killed meanwhile.

A gateway asked every tenth of the time that it had waited. The workers now hold its question until the move is decided.

## A busy target

In a drain of 38 reference agents between machines of 8 cores, the sandbox took up to 300 ms and the processes up to 420. Init loaded at an ordinary actor's weight, and the
decoding for the next move competed with the rebuild. Init now goes first, and the decoding gives way. That drain also found that nothing keeps a running actor's generation while a target fetches it; the move failed when it was collected.

## A bound

Nothing but a minute's timeout ended a last cut or a rebuild that hung, with the actor stopped. Failing the move after 4 s would keep an actor with a slow restore from ever moving. So it runs for a second,
and the move begins anew with twice the time. Without that second the rounds were so quick that it answered nobody in between. The limit must not be the call's deadline: the target got that rounded down, and its early failure ended the move.

The stalls of over 10 s on a saturated local cluster were not the moves'. With 44 busy loops on 4 cores, no blackout of 60 passed 1.1 s. Two checkers beside 36 loops did see stalls of a minute, also with no move under way,
and old datagrams that arrived up to 35 s late. The hub, which all their traffic crosses, ran at ordinary priority, and they shared a session with the loops. With both raised, beside 30 loops, 59 connections of 59 were kept.
We changed both at once, so their shares are not known.
A target that needs over 10 s for every rebuild still stops its actor for that long, at the third attempt (`TestKnownASlowTargetStallsAMovesConnections`). The only alternative is not to move it: with the blackout capped at 8 s, that test had not ended after 200 s.

## A copy on a likely successor

A typical agent's restore between machines took 1.7 s from the store and 0.33 to 0.45 from a local copy. A standing copy would save that 1.3 s of
about 12 lost at a death, and the slow reads that follow. It would have each node fetch as much as it sends, and hold a second node's snapshots. It was not built.

## A drain's blackout again

One drain of seven between machines had stopped a typical actor for 1.3 s. On one kernel a move takes 0.85 to 1.2 s, much of it the rehearsal and the wait for the source's loop device, which says nothing of that.
A throwaway build that gave the target other device numbers has neither. With it, three drains of five agents of 700 MiB on four busy cores had blackouts of 0.29 to 0.59 s, and once 0.93, in which every step was slow.
The usual one was 0.03 for the cut, 0.08 for volume and sandbox, 0.18 for copying memory, and 0.05 for the commit and thaw.

So building the sandbox ahead, which a mounted ext4 forbids, could save a fifth. The long ones look like contention. The fetching for the next moves now gives way to a rebuild, as their decoding did (2cdfe7c8). Its gain was not measured.

## Several at once

Between machines a typical actor's blackout was then 0.41 and 0.49 s in single moves, and in drains 0.43 at the median and 1.0 at worst. So what was left is moves that meet. Two that begin together share the link, and end their rounds together too.

- The target now ends a round only when no other move is stopped, or has just ended one. The source needs no new message for that. A hot actor does not wait, as its last cut would grow.
- The next moves' fetching and decoding gave way for 3 s from their first wait, which a long fetch had soon used up. They, and the volumes of actors that have just arrived, now give way to each blackout and its first 150 ms of answers.
- The last cut sampled the working set and cleared the accessed bits, with the actor stopped. That takes up to 45 ms for 1 GiB, and only a suspension needs the sample.

Three typical agents of 500 MiB were moved at once, five times, on four busy cores. Both builds gave the target other device numbers, as another machine would. The three changes were not timed apart, nor between machines.

| A client's longest wait, 15 moves | Median | Over 0.5 s | Worst | All three moves, median |
|---|---|---|---|---|
| Before | 0.47 | 5 | 0.75 | 6.4 s |
| 4e6e6aac | 0.42 | 2 | 0.66 | 7.3 s |

A lone move of such an agent is 0.04 s of cut, 0.07 of volume and sandbox, 0.14 of processes and 0.03 of commit and thaw. The processes are mostly the copy of memory; for Node 0.02 is the search for OpenSSL's symbols.
A follower's mirror for each move was only reasoned about: it would put the writing of all files before the move, and so lengthen a drain on a spot notice.

## Attempt to break it, by a model that had not written it

Ten actors with 48 MiB of memory and changing files went to one worker on `SIGUSR1`, and back on another. In 349 answers each checked all its pages and blocks. None failed, was wrong or went back, and no loss was reported.
Each worker took 20 s to empty, on four cores that also ran test suites. That was not compared with a build without turns. By reading, a turn delays a round by 0.8 s at most.
